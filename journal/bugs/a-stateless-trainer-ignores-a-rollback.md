# A trainer that named no state could ignore a rollback

**Fixed.** WRONG

**Found by** a review (K34).

**How it showed.** After a rollback or a rewind, its gradients counted though they were of weights that had been given up.

**Cause.** [Nobody sees its weights](lost-weights-go-on.md), and one that has reloaded sends the same messages.

**Fix.** In a stage that has rolled back, a hand-in with weight and without a `state` is dropped as `bad_input`, unless its trainer has named one since. Only stages with states roll back, so it can catch up.

**Test.** `TestNoGradientOfUnnamedWeightsCountsAfterARollback`.

**Cost.** A program that reloaded by itself must now send `state` there.

**What no fix can reach.** A run without states may be restored or forced, and has no state to give. Its trainers are stopped with `lost_history`, and the weights on which they are started again are taken on trust.
