# Two trainers that end unannounced, and then differ, leave no last checkpoint

**Open.** PROMISE

**Found by** the simulator (K13, W22).

**How it showed.** Both end without saying `last`, and their saves differ by rounding. The last step gets no checkpoint, so `export` refuses. The results stay, and an archive's script or a newcomer makes it.

**Cause.** Nobody wins a disagreement, and no trainer is left to replay.

**Left to try.** Have a leaving volunteer start its trainer again for the replay. To take either file would let a wrong one win.

**Test.** `TestTwoThatEndUnannouncedAndDifferLeaveTheirLastStep` and `TestARunThatEndsUnannouncedBesideAWrongTrainerLeavesItsLastStep` are expected to fail.
The simulator draws the case beside wrong trainers and forgers too, and it is [the commonest cause of a failing seed](../370-stricter-judges.md).
