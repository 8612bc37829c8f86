# A stage whose trainers were gone stopped the pipeline for ever

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**How it showed.** The trainers of one stage exited or hung, and their peers lived. No step ended again, no newcomer got a seat, and an idled peer with a sound trainer stayed idled.

**Cause.** Only a hand-in started a stage's clock, and the conductor took every live peer for a worker.

**Fix.** The clock also runs from the end of the stage's microbatches. And the conductor times how long steps have been going on without each peer's trainer,
unless that is catching up. After half a deadline the peer is not wired, and no longer keeps an idled one from working.
After a deadline, and 20 s at least, placement takes it for one without a trainer and makes a new plan. It counts again as soon as it asks for a step.
A stage that only averages was stranded in the same way, and is helped once the foremost has also made over 20 steps, [unless its trainers name no state](paused-trainers-without-a-state-are-left-behind.md).

The story `hangs` then found that no clock started for a stage whose trainers had hung before they had a state. It does now, unless that state is known to be out of reach.

**Tests.** `TestAStepEndsThoughTheTrainersOfAStageHungBeforeTheyHadAState`,
`TestAnIdledPeerWorksWhenTheOtherTrainersOfItsStageHang`, `TestAStageWhoseTrainersHangIsGivenAnother`,
`TestAStageThatOnlyAveragesIsGivenOthersWhenItsTrainersAreGone`, and the simulator's story `hangs`.

**Cost.** Steps abort until the stage has a worker. A script that pauses for so long may have peers moved that need not have been. Reports have one more field.

**Attacked** by somebody else: paused whole stages, in placement alone and on real processes. [Paused peers were moved](paused-holder-is-moved.md).
