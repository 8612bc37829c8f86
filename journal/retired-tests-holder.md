# Retired tests: a peer's side

The new tests are in `internal/checkpoint/replica`, unless a row names another package.

| Old test | Invariant | New test |
| --- | --- | --- |
| `holder`: `TestAReplayAsksTheWholeStageBeforeItIsStuck`, `TestAStuckTrainerIsToldToAskTheOrganiser` | ported | `TestAStuckTrainerAsksTheWholeStageAndIsThenToldToAskTheOrganiser` |
| `TestAFetchSpendsNoTimeOnHoldersThatAreKnownToBeSilent` | ported | `TestAFetchSpendsNoTimeOnHoldersThatAreKnownToBeSilent` |
| `TestAResultThatAnArchiveHasIsAskedOnlyOfTheLiving`, `TestAReplayAsksAPeerThatIsHeardBeforeAStepsManyDeadMembers`, `TestAReplayAsksAPeerOfAnotherStageBeforeAStepsManyDeadMembers` | 8: custodians have every result | `TestACustodianIsAskedBeforeAStepsManyDeadMembers`, `TestACustodianHoldsTwoCheckpointsAndEveryResultSinceWithNoTrainer` |
| `TestARollbackIsNotTakenForAPlainAbort` | ported | `TestAStepThatWasGivenUpIsSetAsideAndItsRollbackIsNoPlainAbort` |
| `TestATrainerWithOtherFirstWeightsHasNoState`, `TestAPeerThatIsStillReadingItsDiskDoesNotSayThatItLacksAStep`, `TestAPeerThatFindsNoStateSaysThatItIsStuck`, `TestAReplaySpendsNoRoundTripsOnEachStep` | ported | the same names, or `TestAPeerThatIsStillReadingItsDiskIsNotStuck` and `TestAPeerThatFindsNoFirstWeightsSaysThatItIsStuck` |
| `TestAPeerThatWasStuckInOneStageIsNotStuckAtTheSameStepOfAnother` | ported | `TestAPeerThatWasStuckInOneStageIsNotStuckInAnother` |
| `TestALateFetchDoesNotReplaceTheFirstWeights` | ported | `TestALateFetchDoesNotReplaceTheFirstWeights` |
| `TestATrainerSavesTheLastStepThatAnArchiveHas` | the end of a run makes a checkpoint | `TestEveryReplicaSavesTheAppointedStep`, `TestAFinishingTrainerStaysOnlyForTheCheckpointOfItsLastStep` |
| `TestAStuckReturnerAsksALoneReplicaAgainBeforeItLoadsThatOnesWord`, `TestAReturnerAsksForTheFirstWeightsAgainBeforeItTakesOneReplicasWord`, `TestAReturnerWaitsForALoneReplicaThatIsAwayAgain`, `TestALoneReplicasNewStatesDoNotRenewTheWaitForAPeerThatIsNeverReached`, and in `drift_test.go` those about copies and words | 5 and 7: nobody loads another's state that no settled checkpoint names | `TestAnUnsettledCheckpointIsLoadedOnlyByItsOwnComputer`, `TestAFileThatWasFetchedForACheckIsNeverLoaded`, `TestASaveIsServedOnlyWhileItIsAppointedOrOnceItIsNamed` |
| `TestInATieOnlyARecomputedStateVotes`, and in `drift_test.go` those about votes, dissent and ties | 9: all in a tie replay from a checkpoint, and no save is a vote | `TestAReplicaThatIsFoundWrongReplaysOnceFromACheckpoint`, `TestAForcedReplayDoesNotBeginWithTheReplicasOwnUnsettledCheckpoint`, `TestASaveOfAStateThatWasGivenUpIsNotKept` |
| `drift_test.go`: those about drift, followers and exact replicas | 9: a replica that is unlike a checkpoint replays | `TestACheckpointsSketchHasAReplicaReloadOnce` |
| `drift_test.go`: `TestASourceIsDoubtedOnlyWhileThereIsAnotherWay`, `TestARestartedFollowerThatCannotRecomputeDissentsAsItIs` | 8: a live state is given up only for what is at hand | `TestAWrongStateIsKeptIfWhatWouldReplaceItIsLost` |
| `TestTheDiskRecordsWhereASavedStateCameFrom`, `TestAFetchedStatesFileIsMadeAsACopy` | 7 | `checkpointstore`: `TestAFetchedFileNeverPassesForOwn` |
| `TestASecondSaveOfAStepDeletesNoStateThatIsVouchedFor` | 2: the first stands | `TestALoneMemberComputesTwice` |
| `TestAPeerThatHasJustWokenDeletesNoStateOnAnOrdersWord`, `TestAReplayMakesRoomOnlyWithResultsThatOthersHaveGotPast` | 8: only a newer checkpoint permits a deletion | `TestAdviceFromBeforeACheckpointDoesNotDeleteIt`, `TestAFullDiskIsToldAtOnceAndReported` |
| `moved_test.go`, both | 10: a span counts a result only by its receipt's digest | `TestAMovedPeerKeepsItsOldStagesFilesUntilThatStagesFloorPassesThem`, `TestAResultOfAnotherStageExtendsNoSpan` |
| `TestAFailedReadCostsAReplayNoResultAndMakesItCopyNoWord` | ported | `TestAFailedReadCostsAReplayNoResult` |
| `peer`: `TestAStateThatIsReplacedWhileItCannotBeReadIsSetAside` | 7 and 8: a named file stays, and of two own saves one is enough | `peer`: `TestACheckpointThatCouldNotBeReadIsOfferedThoughItsStepWasSavedAgain` |
