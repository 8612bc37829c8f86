# Steps were offered to be given up while a moved peer had their results

**Fixed.** LOSS: only after a stage's other volunteers have lost their disks, and on the organiser's word

**Found by** the simulator's sweep: `disks` 9410566015. No real run has shown it.

**How it showed.** One stage's volunteers lose their disks twice. The organiser gives up steps 8 to 13, which is right. A plan has moved the only peer with the results of steps 1 to 7 to the other stage.
Five seconds later the organiser is offered step 0, and takes it.

**Cause.** The offer came 2 s after the stage's new peers were stuck, though the moved peer listed the result that they needed. Only an archive's list put an offer off.
They had been [told of that peer](a-moved-peers-results-are-not-found.md), but asked it after all of the step's dead members, and so needed over 10 s for each result.
It also counted as unsure of the result's stage, as it had both stages' results of that step. Beside twelve others it would not have been named at all.

**Fix.** No rollback is offered or made for 20 s from when a peer that answers first lists the next result. Peers of other stages are asked before the dead. One that lists both stages' results is named first.

**Tests.** `TestNoRollbackIsOfferedAtOnceWhileAPeerListsTheNextResult`, `TestAReplayAsksAPeerOfAnotherStageBeforeAStepsManyDeadMembers`, `TestAMovedPeerWithBothStagesResultsIsNotCrowdedOutOfTheAdvice`,
and the seed, `TestASecondRollbackGoesNoFurtherThanItMust`. That now takes another course, with no rollback. With the wait and the order of asking in force only from the first rollback on, it has that one alone, and goes on from step 7.

**Cost.** A result that is listed but never given puts the offer off by 20 s, and `swarmweave rollback` may say to try again. After that the offer stands, so a holder that cannot be reached for so long is still passed over.

**What failed.** Nothing. It was first taken for [results listed for the wrong stage](a-restarted-peer-mislabels-its-results.md), but all lists were right.
