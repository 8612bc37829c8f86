# First weights that had given way hid a stage's loss

**Fixed.** STALL

**Found by** a reviewer of [an earlier fix](rollback-to-lost-first-weights.md).

**How it showed.** `lab sim --story beginning --seed 3100127 --heavy`, and `3100323` with `--target` too. A stage had lost its state, and `status` showed no loss. With later steps, a rollback to the lost first weights would have been offered.

**Cause.** Any snapshot of step 0 counted as the stage's, also one that a peer had made and the ledger had not taken.

**Fix.** It ends no stall, and is no step to go back to, if a stuck peer has read of others in the ledger.

**Test.** `TestOtherFirstWeightsNeitherHideALossNorAreRolledBackTo`.
