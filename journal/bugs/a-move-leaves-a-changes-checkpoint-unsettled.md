# A member that is moved amid a change leaves its checkpoint unsettled

**Fixed.** MINOR

**Found by** the simulator, in 1 of 400 seeds of an early sweep.

**How it shows.** One of a stage's two members is moved as the run halts for an edition. The other waits 30 s, and then computes the checkpoint alone, so no other peer may load it.
Joiners replay from an earlier one, which [needs published code](own-scripts-cannot-replay-across-an-edition.md).

**Cause.** Only a stage's present peers are drawn for its checkpoint, though the mover still has that state.

**Fix.** Nobody is moved or sent to rest while an edition is coming, and [an edition begins at its halt](../360-an-edition-begins-at-its-halt.md), on a settled checkpoint.

**Tests.** `TestMovesWaitUntilAnEditionHasBegun`, `TestAnEditionBeginsOnASettledCheckpointOrWaits`, and the simulator's `checkBoundary`.

**Cost.** A stage that loses all its peers during the halt gets only newcomers, until the edition is called off.
