# Dropout on a CPU reshuffled a resumed stream's shard

**Fixed.** WRONG

**Found by** a model testing [the fix for shuffled streams](a-resume-reshuffles-a-seeded-stream.md).

**How it showed.** A stream shuffles each shard of 40 with `torch.randperm` as it comes to it. After a restart, 10 samples were trained twice, and 10 never. One shard bounds that.

**Cause.** The model's dropout draws from the same generator, and no pass runs while samples are skipped.

**Fix.** Each fetch finds torch's, Python's and numpy's generators as the fetch before left them, whatever ran between. Where both the stream and the model draw from one, the model's is then seeded anew. Lightning's first epoch and its short ones now keep their generators too.

**What lost.** A plain copy of the generators for the stream. A diffusion model's noise would then be the very numbers that made its data.

**Tests.** `test_also_if_it_shuffles_each_shard_with_the_generator_of_the_models_dropout`, `test_a_stream_and_its_model_draw_as_each_would_alone_but_not_the_same_numbers`.

**Cost.** The generators' states are read twice for each batch. Where both sides draw, the numbers are other ones than in plain PyTorch, and once in an epoch the stream draws some that the model has had. With `limit_train_batches`, every epoch keeps about 35 kB in the peer's folder.
