# With several loaders, Lightning reads its streams anew after a restart

**Fixed.** WRONG

**Found by** the model that fixed [the case of one loader](a-restart-repeats-a-stream.md).

The callback kept a place only if there was one loader, as Lightning's combining modes cycle or cut the others. A loader with a `state_dict` was left to Lightning too, so it repeated what it had read since the checkpoint.

**Fix.** The combined batches are counted and skipped. Loaders with states go on from the checkpoint's place ([the design](../355-one-reader-of-streams.md)).

**Test.** `test_so_do_several_loaders_of_lightnings`, and `test_a_resumed_fit_has_the_batches_and_epochs_of_an_unbroken_one`.

**Cost.** Beside a stream, a loader with the swarm's sampler is dealt samples for the skipped batches too, and those are not trained on in that epoch.
