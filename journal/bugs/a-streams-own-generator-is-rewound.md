# A restart rewound a stream's own generator

**Fixed.** WRONG

**Found by** a model testing streams from outside.

**How it showed.** A stream had a `random.Random` of its own, counted its epochs, or shuffled one list again and again. After a restart in the third epoch, that epoch had the first one's order, and a quarter of the samples were trained once too often.

**Cause.** A restart opened its epoch as the dataset's first. It read the earlier ones only with persistent workers or `limit_train_batches`.

**First fix.** It read them unless each epoch's workers have a fresh copy of the dataset. Under Lightning it does so before the epoch's hooks, which may seed the stream.

The first fix read them always. A second `fit` on the same dataset then skipped whole epochs, a stream that needs its hook failed, and an endless one whose limit was lifted never ended. Now a stream that this process has trained on is not read again, and the reading stops at an error, or 10,000 samples past twice the furthest mark. Without those, epochs of one step passed for endless.

**What that left,** under Lightning. A loader with a `state_dict` is read on from that, so a generator that it lacks starts anew: no caller can tell what a state leaves out, and to ignore states would [repeat other loaders' samples](../355-one-reader-of-streams.md).
With `reload_dataloaders_every_n_epochs`, only the epochs since the last reload are read. The others' loaders would have to be built again, from shards that may be gone. That was not tried.
The earlier epochs' hooks are not called, as they expect batches and save checkpoints. So a stream differs if `on_train_epoch_end` steers it, if a hook sets how often its generator draws or cuts its epochs short, or if the validation's loader shares its `generator`.
A restored loader may read its way back into the first epoch as its iterator is made, before any hook. If a hook had then drawn or set a seed, or a validation loader had drawn, it gets other numbers. To keep the hooks' draws from the stream mended that, but [kept their seeds from it too](a-hooks-seed-misses-the-stream.md).

**Fix.** [A restart checks the batches that it skips](../570-a-stream-resumes-provably.md), and refuses such a stream.

**Tests.** `test_a_stream_that_remembers_its_earlier_epochs_is_refused`, `test_and_one_that_is_reloaded_or_restored`, `test_lightning_needs_no_seed_to_keep_a_streams_order`.

**Cost.** Such a stream must be seeded by its epoch.
