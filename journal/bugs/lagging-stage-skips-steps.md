# A lagging stage skipped steps, or kept the peers that were sent to it waiting

**Open.** PROMISE, for a stage of one with no archive and no newcomer. The rest is fixed.

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** A stage that was over 20 steps behind and short of peers aborted every step until it had drawn level, once 83 in a row.
If its trainers named no state it skipped nothing, and a peer that was moved there waited for 82 s.

**Cause.** [The fix for starved stages](lagging-stage-is-starved-and-loses-its-weights.md) sent them peers by a plan, which begins beyond the foremost stage.

**What is fixed.** A plan with a newcomer for a lagging stage begins sooner there, at its next step.
Peers of the stages ahead are no longer moved there, and one that would wait long after all is placed anew within 30 s.

**What lost.** Interim seats, which added a newcomer to the older plan, [broke another promise](a-receipt-counts-a-peer-that-its-plan-does-not-place.md).
To hold the foremost stage back would let one stage's pause stop all.

**What is left.** A peer cannot go back to an earlier step. So if one peer alone has a lagging stage's state, and there is neither an archive nor a newcomer,
others are still moved there and the stage skips to them. Otherwise one disk would have the only weights. Peers that kept another stage's state and results would mend it; that was not built.
With nobody moved there, the marked test passes, and `TestTheLastPeerOfALaggingStageIsGivenOthersIfNoNewcomerComes` fails: skipped steps were judged the lesser harm.
A stage in which nobody works also skips, and loses no update by it.

**Tests.** `TestALaggingStageSeatsNewcomersWithoutSkippingAStep`, `TestAPlanMovesNobodyToALaggingStageOfTwo`, `TestAPeerThatWouldWaitLongForItsNewStageIsPlacedAnew`,
`TestALaggingStageOfOneSkipsNoStepIfAnArchiveKeepsItsState` and `TestTheLastPeerOfALaggingStageIsGivenOthersIfNoNewcomerComes`. `TestALaggingStageOfOneSkipsNoStep` is expected to fail.
Two older tests demanded the skip, and now demand that the newcomers are seated. In the simulator's story `lagging` a stage falls 30 steps behind amid a storm: `TestLaggingSeeds`.

**Cost.** A plan can have a first step for each stage. A lagging stage of two stays so until somebody joins.

**Attacked** by somebody else, with that story and with changes of leader while plans are stored. Interim seats were replaced,
and a peer waited for a stage whose weights were all 0 (`TestAPeerDoesNotWaitForALaggingStageWhoseWeightsAreAllZero`).
For the stage of one, a plan that begins sooner for a peer of another stage was weighed and not built: its trainer would be asked for step numbers that it has had, and `result` could not tell the two apart.

**Seen again** in a storm that had an archive: a stage skipped 190 steps, beginning while the archive restarted for 9 s. That is fixed.
An archive now counts for 5 minutes after it was last heard, and for a new leader if a last receipt says that it had the result. Nor does a stage of one skip to a plan that was made before its archive came.
Tests: `TestALaggingStageOfOneSkipsNoStepWhileItsArchiveRestarts` and `TestALaggingStageOfOneSkipsToNoPlanOnceItHasAnArchive`.
The cost is that, when an archive goes for good, such a stage's newest steps stay on one disk for 5 minutes longer. A leader that takes over after a step has committed without the archive does not wait for it.

**Tried again, and undone.** In `1236fc14` a stage of one kept its steps. A model testing from outside then killed its disk, and all 118 steps were lost, where the old rule had skipped 52 and survived.
A stage whose weights are all 0 [no longer skips](../365-steps-that-nobody-has-begun.md).
One whose trainers compute for longer than a deadline and 5 minutes [may skip once under a new leader](working-trainers-pass-for-idle.md), by reading.
