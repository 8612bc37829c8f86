# A trainer that named no state could ignore a rollback

**Open.** WRONG

**Found by** a review (K34).

**How it showed.** After a rollback or a rewind, its gradients counted though they were of weights that had been given up.

**Cause.** [Nobody sees its weights](lost-weights-go-on.md), and one that has reloaded sends the same messages.

**Fixed in part.** In a stage that has rolled back, a hand-in with weight and without a `state` is dropped as `bad_input`, unless its trainer has named one since. Only stages with states roll back, so it can catch up.

**After a restore.** A trainer was stopped with `lost_history` only if its peer ran through the restore. One that outlived its peer was never told, and went on from the lost averages.
Now `history` is checked without a `state` too, and `Peer.average` sends that of the last step that it was told.

**Tests.** `TestNoGradientOfUnnamedWeightsCountsAfterARollback`, `test_a_script_that_only_averages_cannot_go_on_from_steps_that_a_restore_has_lost`.

**Cost.** A program that reloaded by itself must now send `state` after a rollback.

**What no fix can reach.** A new process that names no history sends the same messages whether it has loaded the lost weights or the right ones. To refuse both would end every restored run without states, and to tell them apart takes a field that every trainer must send. `test_nor_can_a_new_process_that_has_loaded_its_weights` is expected to fail.
