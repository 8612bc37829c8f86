# Weights that a new trainer saved before it called `catch_up` could win a tie

**Fixed.** WRONG

**Found by** a tester of [the fix for brought weights](brought-weights-win-a-tie.md), on real processes.

**How it showed.** A new trainer on a running peer resumed from a faulty replica's checkpoint of the next step, and saved it at once. That file had a vote, and the sound replica was outvoted.

**Cause.** `catch_up` and `average` asked whether this peer had given that step's outcome, but `save` did not.

**Fix.** A save beyond the trainer's last known state is traced only if this peer has given the outcome of its step.

**Test.** `TestASaveOfAStepWhoseOutcomeThisPeerHasNotGivenIsNotTraced`. The simulator's trainers and `TestTheDiskRecordsWhereASavedStateCameFrom` now note each outcome, as the real peer does.

**Cost.** None.

**Checked** by somebody else: the simulator's trainer and two tests now tell the holder of an outcome, as a real peer does. No expectation changed, so they are as strict.
