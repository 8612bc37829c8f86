# A trainer that names no state may ignore a rollback

**Open.** WRONG

**Found by** a review (K34).

**How it showed.** After a rollback, `--force` or `restore`, its gradients count though they may be of lost weights.

**Cause.** [Nobody sees its weights](lost-weights-go-on.md), and one that has reloaded sends the same messages.

**Left to try.** Have it name the last rollback with each hand-in. That would stop documented programs which reload by themselves, so it was not built.

**Test.** `TestNoGradientOfUnnamedWeightsCountsAfterARollback` is expected to fail.
