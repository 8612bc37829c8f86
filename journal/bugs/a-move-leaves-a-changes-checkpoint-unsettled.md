# A member that is moved amid a change leaves its checkpoint unsettled

**Open.** MINOR

**Found by** the simulator, in 1 of 400 seeds of an early sweep.

**How it shows.** One of a stage's two members is moved as the run halts for an edition. The other waits 30 s, and then computes the checkpoint alone, so no other peer may load it.
Joiners replay from an earlier one, which [needs published code](own-scripts-cannot-replay-across-an-edition.md).

**Cause.** Only a stage's present peers are drawn for its checkpoint, though the mover still has that state.

**What is fixed.** If steps are short, the halt is lifted for another step before those 30 s are over. An archive that computes needs no second member.

**Test.** `TestAMemberThatIsMovedAmidAChangeStillChecksItsOldStage` is expected to fail.
