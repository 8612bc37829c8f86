# Retired tests: the simulator

Most tests in `internal/lab/sim/ties_test.go` replayed one seed. A seed's story changes with the protocol, so none of them
reaches its old case any more. What each guarded is now asserted by the judge in every seed with states, and
`TestPlantedCheckpointBugs` shows that it is ([133](133-simulating-checkpoints.md)). `TestStateSeeds`, `TestTieSeeds`,
`TestLieSeeds` and `TestArchiveSeeds` tell the stories.

| Old test | Invariant | New check |
| --- | --- | --- |
| `TestRevokingTheFaultySideEndsATie` | ported | the same name |
| `TestATieEndsWhileAReplicaHasTheTrueState`, `TestAPartyToATieMustRecomputeThoughOnlyAnEarlierLeaderHeardIt`, `TestATieEndsByStatesThatWereRecomputedBeforeARestart`, `TestATieAfterAStateWasFetchedInVainEndsOnTheTrueWeights`, `TestATieWithAReturnerOnASlowLineEndsInTime`, `TestOneFaultyReplicaStallsNoStageOfFourSoundOnes` | 9: all in a tie replay | `checkAlarm`, `checkCounted`, and progress once the faults stop |
| `TestAFollowerCannotDisputeAWordThatHasSinceBeenBorneOut`, `TestADissentTiesNobodyWhoHasNotCopiedThatWord`, `TestADissentFromAWordThatItsGiverHasSinceRecomputedTiesNobody`, `TestADissentFromAWordThatTwoReplicasHaveSinceOutvotedTiesNobody`, `TestNoSoundReplicaIsRefusedAfterALongTimeWithoutAnAgreedState`, `TestALoneReplicaThatHasComputedAStepTwiceOutvotesNoCopyOfTheFirst`, `TestCopiesOfALostReplicasWordDoNotOutvoteOneThatHasRecomputedAndTrainedSince` | 9, and 5: nobody copies one machine's state | `checkAlarm` allows no refusal of a sound replica outside a tie; `loads` allows no load of another's unsettled checkpoint |
| `TestRoundingTiesNoJoinerThatRecomputesFromTheFirstWeights`, `TestAReplicaThatHasRecomputedManyStepsIsGivenTheTimeToReload`, `TestARunEndsWithItsLastStateThoughALongReplayHasLeftItsReplicasApart` | 9: a replica that is unlike a checkpoint replays | `checkRounding`, `wantsLastStep` |
| `TestAPeerThatWasStuckInItsLastStageLetsNoStrangersStateIn`, `TestNoStrangersStateIsLoadedWhileAMemberOnlySleeps`, `TestAReturnerWithOtherFirstWeightsIsNotGivenALoneReplicasMishap`, `TestADriftedReplicaIsNotGivenOneKeysStateJustBeforeTwoKeysIsKnownToBeClose`, `TestAForgersStatesDisplaceNoTrueOneThatItHadGivenTheArchive` | 3, 5 and 7 | `checkComputers`, `loads`, `removedFromArchive`. The old judge let a story end as "misled" when a forgery was loaded; the new one fails it |
| `TestAForgerThatComesBackWithANewKeyIsNotItsOwnSecondWitness`, which was expected to fail | none: those are two keys that collude, as in the threat model | the forger keeps its key |
| `TestAPipelineWithATieIsOfferedTheLastStepThatAllStagesCanReach`, `TestARollbackGivesUpNoStepThatAMovedPeerHasReplayed`, `TestAPipelineRollsBackNoFurtherForAResultThatOnlyAMovedPeerHasReplayed`, `TestATrueStateThatATieHasTakenBackSparesItsStepsARollback`, `TestTheLastHolderOfAStalledStageIsGivenTimeWhenItWakes` | 10 | `checkOffer`, and `checkRollback`, which now allows no rollback unasked |
| `TestNoResultIsDroppedOnAdviceFromBeforeARollback` | 8 | `checkNeeded`, which wants three other disks where the old check wanted one |
| `TestAStageWhosePeersHaveAllDiedIsGivenOthersBeforeTheRunEnds`, `TestTheArchiveVouchesForTheLastStateThatOneHeirHasRecomputed` | the end of a run makes a checkpoint | `wantsLastStep`, now also without an archive |
| `TestANewcomerMissesNoStepForALoneReplicaThatIsGone`, `TestAPeerThatLacksALostResultGetsBackInWhileALoneReplicaTrainsOn`, `TestAReturnerWhoseFirstWeightsGaveWayRecomputesFromTheNamedOnes`, `TestARefusedOwnerThatHandsInAgainIsScheduledAsOneThatMayOwn`, `TestNoStepWaitsForAnArchiveThatWillNotBeginWithoutAState` | unchanged | the same rules of the judge: `checkDrops`, progress, `checkReserves`, `checkClock` |
| `TestTheJudgeLooksPastAbortsForTheReceiptThatBearsASnapshotOut` | the excuse that it bounded is gone | `isRuined` excuses a stall only if no checkpoint at all is held |
| `TestASecondHangHoldsAStepUpNoLongerThanTheFirst`, `TestAMemberKeepsItsPlaceThroughFourHiccupsInOneRound` | still open, and still expected to fail | the same names, struck by a script in place of a seed, under the same limits |

The judge has two new excuses for a peer that is left out as it catches up: for two steps after it was told of a
disagreement, as after a refusal; and while the faults have left its stage no way to the present state.

Planted bugs in code that is gone were planted anew in `replica`, `shelf`, `registrar` and `alarm`, or are among the breaks of the ten invariants.
