# Dropout on a CPU reshuffles a resumed stream's shard

**Open.** WRONG

**Found by** a model testing [the fix for shuffled streams](a-resume-reshuffles-a-seeded-stream.md).

**How it shows.** A stream shuffles each shard of 40 with `torch.randperm` as it comes to it. After a restart, 10 samples were trained twice, and 10 never. One shard bounds that.

**Cause.** The model's dropout draws from the same generator, and no pass runs while samples are skipped.

**Not tried yet.** Give the stream its own copy of the generators around each fetch. Until then, such a stream needs a generator of its own.

**Test.** `test_also_if_it_shuffles_each_shard_with_the_generator_of_the_models_dropout` is expected to fail.
