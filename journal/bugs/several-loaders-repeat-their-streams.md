# With several loaders, Lightning reads its streams anew after a restart

**Open.** WRONG

**Found by** the model that fixed [the case of one loader](a-restart-repeats-a-stream.md).

The callback keeps a place only if there is one loader, as Lightning's combining modes cycle or cut the others. A loader with a `state_dict` is left to Lightning too, so it repeats what it has read since the checkpoint.

**A fix to try.** Count and skip the combined batches, in place of one loader's samples.

**Test.** `test_so_do_several_loaders_of_lightnings`, which is expected to fail.
