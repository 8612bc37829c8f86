# Retired tests: the coordinators' side

The numbers are those of the invariants in [entry 130](130-checkpoints-that-the-ledger-names.md). The new tests are in
`internal/checkpoint/registrar`, unless a row names another package. A row that says *behaviour changed* is not as strict as before, and says why.

| Old test | Invariant | New test |
| --- | --- | --- |
| `checkpoint`: all of `probe_test.go` and `vouch_test.go`; `TestOneDivergedTrainerIsNotBelieved`, `TestAStuckPeerIsOfferedWhatOnlyOneVouchesFor`, `TestMoreHoldersDoNotMakeUpForALongReplay` | 3, 7: no save is offered until two computations agree | `TestOneLiarOfThreeNeitherStopsCheckpointsNorGetsIntoOne`, `TestNoPeerHearsOfACheckpointBeforeTheLedgerHasIt`, `TestTwoKeysMakeACheckpointOfEachIntervalAndOfTheLastStep` |
| `checkpoint`: `trust_test.go`, on words, copies and strangers' states | 5, 7: one machine's state is loaded by others only after 96 steps alone | `TestALoneMembersCheckpointsSettleOnceItHasLongBeenAlone`, `TestALoneMemberThatContradictsItselfOrCannotReplaySettlesNothing`, `TestAKeyThatHasNotTrainedComputesNothingAlone`, `TestAMemberComputesAloneOnlyOnceTheOthersOfItsStepAreGone`, `TestACheckpointThatRestsOnOneMachineGivesWayToABetterOne` |
| the same file, on ties and their survivors | 6, 9, 10 | `TestIfTwoDisagreeNobodyWinsAndBothAreNamedUntilAThirdComes`; `conductor`: `TestOnlyASecondVoteOrTheOrganiserEndsATieThatOneSideHasLeft`, `TestTheOrganiserMayAcceptWhatOneMachineHasComputedBeyondALostResult` |
| `TestAWorkersStateIsOfferedBeforeThatOfAPeerThatSatTheStepOut`, `TestTheStateOfAPeerThatHasComputedIsSavedAndPreferred` | ported | `TestEveryKeyIsDrawnInTimeAndAnAuthorHasHadWeight` |
| `TestARevokedKeysStateInTheArchiveIsTheLastResort`; `conductor`: `TestAnArchiveIsToldWhoseStatesAreOfARevokedKey` | 2. *Behaviour changed*: a written checkpoint stands after a revocation, until the organiser rewinds | `TestWhatARevokedKeyHasComputedIsNotWritten`; `conductor`: `TestARewindGoesOnceAndOnlyToACheckpoint` |
| `checkpoint`: `patience_test.go` | 4: one that is dead, mute or slow is replaced | the mute cases of `TestOneLiarOfThreeNeitherStopsCheckpointsNorGetsIntoOne`, `TestAPipelineHasAllStagesAtOneStepAndKeepsTheOthersFilesWhenAKeyDies` |
| `checkpoint`: `thrift_test.go`; `TestResultsAreKeptUntilThreeDisksHaveASnapshotOfThem`, `TestASnapshotStaysWhileAnyoneNeedsIt`, `TestNoResultIsKeptForAHungTrainerToSave`, `TestAStateThatWasGivenUpIsNeverSpareAndReplacesNone`, `TestResultsAreKeptForAStageThatAPeerMayHaveLeft` | 8: only a newer checkpoint permits a deletion | `TestALargeStateHasCheckpointsAsOftenAsItsResultsWeighAsMuch`, `TestAComputingArchiveIsPreferredAndResultsAreKeptWhileItIsAway`, `TestCustodiansAreThreeWithTheArchiveAndAreReplacedAfterADeath`, `TestARollbackEndsTheAttemptAndTheCheckpointsOfItsSteps`, `TestResultsAreKeptForAStageThatAPeerHasLeft` |
| `TestAMemberThatNeverSavesFillsNobodysDisk` (was expected to fail), `TestThePeerForWhoseStateResultsPileUpIsNamed` | ported | the first name; `observe`: `TestWhatIsSaidOfTheArchive` |
| `TestOneKeyCannotChooseTheSizeThatThePlannerCountsOn`, `TestThePlannerHearsOnlyOfUsefulCopies`, `TestASnapshotFromBeforeALostResultMakesNoHolder` | ported, but for the last: a file since the floor always counts | `TestThePlannerHearsOfTheLedgersSizeAndOfRecentStatesOnly` |
| `TestTheCheapestWayIsTaken`, `TestTheStepAfterARollbackWaitsForThoseWhoReload` | ported | `TestAJoinerIsPricedByTheCheapestWayThatIsOpenToIt`, `TestARollbackEndsTheAttemptAndTheCheckpointsOfItsSteps` |
| `checkpoint`: `parting_test.go`, `TestPeersHearHowFarAnArchiveHasComeInAllStages`, `TestAnArchiveIsSentToAStageThatIsWhollyBehindNAT` | ported, 8 | `TestTheLastMembersStayForACheckpointOfTheLastStepAndUntilTheArchiveHasIt`, `TestWithNoArchiveTheLastHolderStaysForANewcomer`, `TestATrainerThatFinishesIsReleasedAtOnceOnlyIfOthersGoOn` |
| `checkpoint`: `losses_test.go`, `unread_test.go`; `conductor`: `TestAStageRollsBackByItselfOnlyIfAllWhoHadTheStepsAreRevokedOrLackThem`, `TestNoStageRollsBackByItselfWhileSomebodyMayBeAwayWithTheSteps` | 10: no stage rolls back by itself | `conductor`: `TestNoStageRollsBackByItselfThoughAllWhoHadTheStepsAreRevoked`, `TestNoRollbackIsOfferedWhileAnArchiveReadsItsDiskOrToAStateThatNobodyHas` |
| `conductor`: `TestAPipelineGoesNoFurtherBackThanAllDisksTogetherMust`, `TestAPeerThatIsStuckInOneStageStallsNoOther`, `TestOtherFirstWeightsNeitherHideALossNorAreRolledBackTo`, `TestAStageWithOnlyAnUnvouchedStateSaysSoAndWaitsForTheWord` | 8, 10: custodians gather the results, so the way back is read from one disk | `conductor`: `TestAPipelineGoesBackToAStepThatEveryStageCanReach`, `TestADiskThatClaimsTheLostStepsHidesNoStallFromTrainersThatAreAllStuck`, and the one on accepting above |
| `conductor`: `heirs_test.go` (three were expected to fail), `TestTheStateThatAStageRollsBackToIsOffered…` (two) | 7: anybody may serve a named file | `conductor`: `TestARewindGoesOnceAndOnlyToACheckpoint`; `TestJoinersAreToldOfThoseWhoHaveFetchedMore` |
| `conductor`: `comparing_test.go` | 4: no peer can ask for a comparison | none is needed: the request is gone |
| `conductor`: `drift_test.go` and `trust_test.go` on lone sketches, witnesses, followers' votes, dissents, copies and slack; `TestAReplicaThatASuccessorHasNotHeardMayHaveVoted` | 9: a sketch makes nothing true. *Behaviour changed*: a follower no longer stops a lone member's step, but disagrees at the next checkpoint, and no tolerance is widened | `alarm`: `TestCounts`; `conductor`: all of `sketches_test.go`, which also has the tests that were ported unchanged |
| `conductor`: `TestAmongReplicasThatWereExactTheSmallestMishapIsRefused` | 9. *Behaviour changed*: such a replica is not refused in the step, but replays after the next checkpoint | `replica`: `TestACheckpointsSketchHasAReplicaReloadOnce` |
| `conductor`: `TestAPartyToATieIsRefusedThoughItWasOutAlready` | ported: the receipt's `tie` has it replay, with no drop | `TestAPartyToATieMustReplayThoughItWasOutAlready` |
| `conductor`: `TestALoneMemberWaitsForAnArchiveThatHasYetToHearOfItsFirstState` | 7: an archive begins from a checkpoint, never from a member's save | `TestTheFirstStepOfASmallStageWaitsForAnArchiveThatIsGivenItsFirstWeights`, `TestNoStepWaitsLongForAnArchiveToTakeAStateThatItIsNotOffered` |
| `drift`: `TestElections`, `TestTheReferenceIsTheMostTypicalReplica` | 9: a plurality is now a tie | `alarm`: `TestCounts`, `TestACampsSketchIsItsMostTypicalReplicas` |
| `ledger`: `TestReceiptsAreKeptWhileATieStands` | 8 | `ledger`: `TestReceiptsAreKeptSinceTheOlderSettledCheckpoint` |
| `observe`: `TestTheNoteOnOneReplicasWordAllowsForAnOlderRelease` | 5: the basis says what a file rests on | the export's own tests |
| `cmd`: `TestARollbackInAStoppedRunSaysHowToHaveAStuckTrainerWait` | 10: a rollback needs no trainer | `conductor`: `TestAStoppedRunsRollbackIsStillOnOfferOnceItsStuckTrainerHasExited`, no longer expected to fail; `outside`: `TestAStoppedRunRollsBackWithOnlyItsArchiveThere` |
