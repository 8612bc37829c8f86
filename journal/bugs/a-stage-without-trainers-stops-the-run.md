# A run stands beside peers that could help

**Fixed.** HANG

**Found by** the simulator's `hangs`, and then by a model testing from outside.

**How it showed.** Both trainers of a production stage ended, and their peers stayed. A plan moved a trainer there, and the stage that it had left then waited for a second disk,
beside two idle ones, for the 38 minutes that were tried. Without microbatches, a stage whose other trainers had ended waited, or aborted every step, beside a stage of three.

**Cause.** The planner did not know that a stage needs two disks, and a peer without a trainer was never given a stage's file. Nor was such a peer noticed without microbatches, unless
the other stages ran twenty steps ahead. A trainer whose hand-in was held counted as sitting out, and one that hung with a request open as at work.
A tie of two that recurred got no third replica from another stage.

**Fix.** [One list of needs](../1020-a-stages-needs.md), which the planner meets. A peer without a trainer becomes a custodian where it is the only second disk.

**Tests.** `TestTwoTrainersAndTwoMoreDisksKeepTwoStagesGoing`, `TestAStageThatFallsToOneTrainerAmidAStepSoonHasASecond`,
`TestATrainerThatHangsBetweenTwoStepsIsSoonReplaced`, `TestATieThatRecursGetsAThirdReplicaFromAnotherStage`, `TestAStageThatOnlyAveragesGetsTrainersOnceItsOwnHaveLongBeenSilent`,
`TestScarcitySeeds` and `TestNoStageLacksAComputerThatAnotherCanSpareAndMovesEnd`.

**Cost.** The open steps abort, and the mover fetches a state.
