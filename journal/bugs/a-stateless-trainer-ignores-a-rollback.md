# A trainer that named no state could ignore a rollback

**Fixed.** WRONG

**Found by** a review (K34).

**How it showed.** After a rollback or a rewind, its gradients counted though they were of weights that had been given up.

**Cause.** [Nobody sees its weights](lost-weights-go-on.md), and one that has reloaded sends the same messages.

**Fixed in part.** In a stage that has rolled back, a hand-in with weight and without a `state` is dropped as `bad_input`, unless its trainer has named one since. Only stages with states roll back, so it can catch up.

**After a restore.** A trainer was stopped with `lost_history` only if its peer ran through the restore. One that outlived its peer was never told, and went on from the lost averages.
Now `history` is checked without a `state` too, and `Peer.average` sends that of the last step that it was told.

**Tests.** `TestNoGradientOfUnnamedWeightsCountsAfterARollback`, `test_a_script_that_only_averages_cannot_go_on_from_steps_that_a_restore_has_lost`.

**Cost.** A program that reloaded by itself must now send `state` after a rollback.

**A new process** that named no history was still believed, as it sends the same messages on lost weights and on the right ones. [Now both are refused](../580-a-trainer-says-what-it-has.md), once the step before was decided after the restore: `test_a_new_process_goes_on_in_a_restored_run_only_from_a_history_that_it_names`.
