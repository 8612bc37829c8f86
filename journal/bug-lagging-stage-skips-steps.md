# A lagging stage skipped steps, or kept the peers that were sent to it waiting

**Open.** PROMISE, for a stage of one with no archive and no newcomer. The rest is fixed.

**How it showed.** A stage that was over 20 steps behind and short of peers aborted every step until it had drawn level, once 83 in a row.
If its trainers named no state it skipped nothing, and a peer that was moved there waited for 82 s.

**Cause.** [The fix for starved stages](bug-lagging-stage-is-starved-and-loses-its-weights.md) sent them peers by a plan, which begins beyond the foremost stage.

**What is fixed.** A newcomer gets an *interim seat*: the plan names it, and it adds to the plan in force from the lagging stage's next step on.
Peers of the stages ahead are no longer moved there, and one that would wait long after all is placed anew within 30 s.

**What lost.** A first step for each stage needs other fences and pruning in the ledger, and the organiser's controls must still begin at one step.
To hold the foremost stage back would let one stage's pause stop all.

**What is left.** A peer cannot go back to an earlier step. So if one peer alone has a lagging stage's state, and there is neither an archive nor a newcomer,
others are still moved there and the stage skips to them. Otherwise one disk would have the only weights. Peers that kept another stage's state and results would mend it; that was not built.
A stage in which nobody works, or all hand in a weight of 0, also skips, and loses no update by it.

**Tests.** `TestALaggingStageSeatsNewcomersWithoutSkippingAStep`, `TestAPlanMovesNobodyToALaggingStageOfTwo`, `TestAPeerThatWouldWaitLongForItsNewStageIsPlacedAnew`,
`TestALaggingStageOfOneSkipsNoStepIfAnArchiveKeepsItsState` and `TestTheLastPeerOfALaggingStageIsGivenOthersIfNoNewcomerComes`. `TestALaggingStageOfOneSkipsNoStep` is expected to fail.
Two older tests demanded the skip, and now demand that the newcomers are seated. In the simulator's story `lagging` a stage falls 30 steps behind amid a storm: `TestLaggingSeeds`.

**Cost.** Plans have a new field, `interim`, which an older coordinator would ignore. A receipt can have members that the plan of its version does not list, so the judges read interim seats too.
A lagging stage's receipt waits while a plan that changes its next step is stored. A lagging stage of two stays so until somebody joins.

**Attacked** by somebody else, with that story and with changes of leader while plans are stored. Interim seats [could differ from the ledger's](bug-interim-seats-are-not-the-ledgers.md) and [had no bound](bug-interim-seats-have-no-bound.md),
and a peer waited for a stage whose weights were all 0 (`TestAPeerDoesNotWaitForALaggingStageWhoseWeightsAreAllZero`).
The plan of a receipt's version cannot list a newcomer: other stages have stored that step under it. So either plans begin at different steps in different stages, or a later plan adds seats, or the stage skips.
For the stage of one, an interim seat for a peer of another stage was weighed and not built: its trainer would be asked for step numbers that it has had, and `result` could not tell the two apart.
