# A wrong save held a halted run for good

**Fixed.** HANG

**Found by** the simulator: `ties --editions` 520003751.

**How it showed.** An edition waited for a checkpoint, and nothing happened any more.

**Cause.** One of two members had replayed wrongly, and its save was passed over as unlike the step's sketch. Nobody told it, and the other waited for its company.

**Fix.** While the run rests, such a save is a disagreement, and its author replays.

**Test.** `TestAMemberWhoseSaveIsUnlikeItsStepReplaysIfAnotherWaitsForIt`.
