# A restart rewound a stream's own generator

**Open.** WRONG

**Found by** a model testing streams from outside.

**How it showed.** A stream had a `random.Random` of its own, counted its epochs, or shuffled one list again and again. After a restart in the third epoch, that epoch had the first one's order, and a quarter of the samples were trained once too often.

**Cause.** A restart opened its epoch as the dataset's first. It read the earlier ones only with persistent workers or `limit_train_batches`.

**Fixed in part.** It now reads them unless each epoch's workers have a fresh copy of the dataset. Under Lightning it does so before the epoch's hooks, which may seed the stream.

**Left,** under Lightning. A loader with a `state_dict` is read on from that, so a generator that it lacks starts anew: no caller can tell what a state leaves out, and to ignore states would [repeat other loaders' samples](../355-one-reader-of-streams.md).
With `reload_dataloaders_every_n_epochs`, only the epochs since the last reload are read. The others' loaders would have to be built again, from shards that may be gone. That was not tried.

**Tests.** `test_a_stream_that_remembers_its_earlier_epochs_keeps_its_order` passes. `test_and_one_that_is_reloaded_or_restored` is expected to fail.

**Cost.** A restart reads all that this trainer has ever read, as it does in a stream of one epoch. Every epoch's numbers are kept, about 30 kB each.
