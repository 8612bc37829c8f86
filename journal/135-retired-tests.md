# The tests that checkpoints retired, and whether their successors are as strict

**Problem.** [Checkpoints](130-checkpoints-that-the-ledger-names.md) replaced a design, and about 345 tests of `6bd6e28e` went with it or were renamed. A test of a promise that still holds must not go unnoticed among them.

**Method.** A model that wrote none of the new code listed the tests that are gone, and read the changed tests and judges against the new cores. It read retired tests of deleted rules by their names only.
Where reading left a doubt, it broke one line of the product, 15 in all, and ran that package's tests. The tables further down are the authors' own.

## What was not as strict

Three lost cases hid faults of the product. Three more faults were found by reading. All six are fixed, and each of their tests failed before.

| Fault | Found by | Test now |
| --- | --- | --- |
| A lone member left once the archive had its unsettled checkpoint, but not the results that lead there. No newcomer could then go on without `rollback --accept`. | a lost case of `TestALeaverStaysUntilTheArchiveHasWhatItCannotGetElsewhere` | `TestALoneMemberStaysUntilTheArchiveHasTheResultsSinceASettledCheckpoint` |
| The last holder left while an archive still reported a failed write, [as once before](bugs/a-leaver-misses-an-archive-with-room-again.md). It now waits its minute. | the lost `TestALeaverWaitsUntilAnArchivesFailedWriteWouldBeOver` | `TestTheLastHolderStaysForAnArchiveThatHasJustBeenFull` |
| Half a surrogate pair in a liar's notes passed the comparison, and the format's own library refuses such a file. No joiner could have loaded that checkpoint. | a new case of the lost `TestAFileThatATrainerCouldNotLoadIsLikeNoSoundOne` | `TestAFileThatATrainerCouldNotLoadAgreesWithNoSoundOne` |
| A liar's save with `result_bits` was checked under those, and named without them, so nobody could fetch it. | reading | `TestASaveThatIsCutLikeAResultIsNeitherCheckedNorNamed` |
| A key that took over from a lone member had its first checkpoint settled at once. | reading | `TestAKeyThatTakesOverFromALoneMemberIsNotBelievedSoonerForThat` |
| A rollback has no members, so the first key to claim its state computed it alone while the others reloaded. | reading | `TestTheFirstKeyToClaimARollbacksStateDoesNotComputeAloneWhileOthersReload` |

Two smaller holes were closed with them. First weights with such bits are refused (`TestFirstWeightsThatAreCutLikeAResultAreRefused`). And one key's claim to have the files no longer lets their last holder leave
(`TestOneKeysClaimDoesNotLetTheLastHolderLeaveBeforeTheArchiveHasItsFiles`). A liar that also says that it trains on can still do so for the results, though not for the checkpoint.

Six mutations went unnoticed. One changed nothing, as a dropped replica's vote has two ways in, and with both cut a test fails. The other five now have tests:
`TestNoRollbackIsOfferedWhileAReturnerIsBringingItsState`, `TestAStuckPeerIsToldOfOneThatHasMovedWithItsResultsThoughManyOthersHaveNot`, and three in the archiver's `backup_test.go`.
Three more cases had lost their tests, and passed when those were put back: `TestAHugeHeaderTakesLittleMemory`, `TestTheMakerOfTheFirstWeightsStaysUntilTheArchiveHasThem` and `test_but_one_that_the_script_has_made_so_is_a_mark`.

## Changes that no table lists

| Change | Verdict |
| --- | --- |
| Python's loops use `next_step` | As strict: that is what `steps + 1` was. `test_only_a_commit_changes_the_model` checks both. |
| The tests of home-made buffers and of collators | The behaviour changed: such models and batches are declined, which is tested, as is each remedy. The cases of norm layers stay. |
| `test_newcomers_bring_the_export_level_after_a_rollback` no longer wants "step 4" | As strict: the archive must say that it is level with that step, and the weights are compared as before. |
| Python's peers are killed once their test is over | No assertion came after that. |
| Two cases of a pipeline beside an older release's peer | Rightly gone, as no such peer can connect. The test beside them has 60 cases for 2, and is no longer expected to fail. |
| `TestACoordinatorIsNotHeardInTheHeartbeatsOfItsSuccessor` | As strict. It [waits for the silence first](110-the-suites-time.md#a-test-that-was-wrong), and asserts what it did. |
| `TestAPeerThatIsMovedBesideALoneReplicaMissesTwoStepsAtMost` lost its mark | **Not borne out.** Its seed passed by a change of story, and failed again with checkpoints: such a joiner must replay from the last settled one. It has passed since a joiner is no longer moved in mid-replay. |
| `TestSeedsThatOnceFailed` | It lost no seed. But those with states tell other stories now, as the retired ones would. |
| The simulator's judge | Stricter on forgeries, deletions and rollbacks. It newly excuses a replay after a disagreement, a peer that is leaving or has no way to the state, an archive that cannot replay its one slip, and the story's own bad volunteer. Each is tied to its cause. |
| The forger took no new key for a while | That hid [a wrong checkpoint](133-simulating-checkpoints.md#found-by-seeds), and was undone. Two living keys that collude are still not simulated. `TestAnArchiveThatReturnsObjectsToWhatTwoKeysHaveAgreedOn` has them. |
| The planted bug of a refused replica now cuts three ways to a replay | Looser, but a test of `replica` fails if the first alone is cut. |
| The lab's judge lets a peer behind NAT own | Looser, as the product changed. A peer that reports zero throughput still never may, and the planted unreachable owner stays. After a fault of every other owner, it excuses one behind NAT for that round and the next. |
| `FuzzDialBack` allows other addresses than the caller's | Looser, as the product changed. It bounds their number, and forbids inside ones by the product's own test of that. |
| A scenario with no reachable peer is no longer refused | Right, as the relay serves it. The case in which all declare 0 keeps that error tested. |
| `TestNoStepIsGivenUpOnTheWordOfADiskThatCannotBeRead` | Moot, as only the organiser gives steps up. The offer of a rollback names such a disk. |

## Changes after `1aca2841`

Another model that wrote none of the code read these at `63b932f2`, with some that the first had passed over. It broke no line of the product, so the verdicts rest on reading.

**Excuses that hide a fault of the product**

| Change | What it hides |
| --- | --- |
| The simulator ends a story as "fooled" if a liar's false mean commits after slices have moved, or in any storm | Chunks that changed hands are only held to a norm, which a negated mean keeps. The lab's judge has no such excuse, and [failed a run](127-the-lab-for-the-real-job.md) whose liar was a late guest. |
| `a_follower_disputes_a_faulty_member`, for `..._stops_...` | Weaker than the release: 136 steps commit on wrong weights beside a sound follower. [The promise changed](140-checking-checkpoints.md#what-changed-in-the-audit). The excuse is narrow: one named member, alone, with no other hand-in. |
| Simulated trainers always say `last` once rounding has nearly parted them | The story was changed after `ties` 1280062 failed. Two trainers that end without `last`, and disagree, leave the last step with no checkpoint. |
| `checkNeeded` lets a volunteer remove a result after a failed read, if it was no member of that step | Its reason is a round that left the peer out. But it also covers a result that was fetched, and asks for no other copy. The excuse has since been removed. |

**Looser, with no fault known behind it**

| Change | Verdict |
| --- | --- |
| The lab's and the simulator's judges match hand-ins by claimed weight | They still recompute each average from the weights that were used. But **neither asks why a weight was cut**, where any difference used to fail. So neither could have seen that the guard once cut honest peers. The audit's `true_weights` and `test_every_mode.py` would fail. |
| The audit's `true_weights` | It lets a newcomer be cut to 20 times any member's weight. The rule says the heaviest with a record. |
| The simulator's `wasFull` goes by the peer's report, not by 11 s | A peer whose disk was once full is excused for as long as it says so, even for ever. |
| `checkRogue` spares the first wild step, and so does `TestAFalseWeight`. Two other tests of the guard went from 10 times to 50, and from a bound of 16 to 80. | The product changed: a first alarm costs nothing. `test_guard.py` and the audit's `guard` still want a cut in the first step, of what is opposed or far beyond. |
| `checkSketch` holds a record only to a sketch of several members | Right for a lone member, whose sketch had ruled a sound follower out. It also skips aborted steps, which the registrar does not. `checkComputers` still wants the true state of two keys or an archive. |
| The lab's new rules for bad volunteers and the real job | Each excuse is tied to a planted fault or an idled seat, and a wrong ejection fails. But a bad peer that is never caught passes. |

**As strict, or stricter**

| Change | Verdict |
| --- | --- |
| `loads` allows an unsettled record's file of two keys or an archive | Such a file is checked to be the true state as it is named. |
| `isStranded` also takes "no hand-in"; `checkNeeded` allows a removal that leaves a copy on the same disk | Each is still tied to its cause. |
| The audit's other rows in [140](140-checking-checkpoints.md#what-changed-in-the-audit) | As that page says. A wrong state may come back only to the trainer that saved it, and only in trials that ask for that. |
| Each upgrade test has its own `/dev/shm` | Right: they are copies of one run, and rightly took each other's notes for proof of an old ledger. No assertion went. The case `backup` no longer starts the old coordinator first; the tests of backups restore over one. All are skipped where no such folder can be mounted. |
| Two tests of backups wait until the coordinator serves | The first backup had raced with its start, which neither is about. No assertion went, and a third test gained one. |
| The test of a recipe's size | 6,000 long names are now accepted, by design. It has four refusals for two, and both sides of the limit. |
| `test_every_mode.py`, `test_guard.py` | Stricter: the first allows no cut, and the second also checks the size. |
| The lab's `renumber` | It excuses nothing in later rounds. |

## The coordinators' side

The numbers are those of the invariants in [the manual](../docs/checkpoints.md#invariants). The new tests are in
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
| `checkpoint`: `parting_test.go`, `TestPeersHearHowFarAnArchiveHasComeInAllStages`, `TestAnArchiveIsSentToAStageThatIsWhollyBehindNAT` | ported, 8 | `TestTheLastMembersStayForACheckpointOfTheLastStepAndUntilTheArchiveHasIt`, `TestWithNoArchiveTheLastHolderStaysForANewcomer`, `TestATrainerThatFinishesIsReleasedAtOnceOnlyIfOthersGoOn`, and `handover_test.go` |
| `checkpoint`: `losses_test.go`, `unread_test.go`; `conductor`: `TestAStageRollsBackByItselfOnlyIfAllWhoHadTheStepsAreRevokedOrLackThem`, `TestNoStageRollsBackByItselfWhileSomebodyMayBeAwayWithTheSteps` | 10: no stage rolls back by itself | `conductor`: `TestNoStageRollsBackByItselfThoughAllWhoHadTheStepsAreRevoked`, `TestNoRollbackIsOfferedWhileAnArchiveReadsItsDiskOrToAStateThatNobodyHas`; `strangers_test.go` |
| `conductor`: `TestAPipelineGoesNoFurtherBackThanAllDisksTogetherMust`, `TestAPeerThatIsStuckInOneStageStallsNoOther`, `TestOtherFirstWeightsNeitherHideALossNorAreRolledBackTo`, `TestAStageWithOnlyAnUnvouchedStateSaysSoAndWaitsForTheWord` | 8, 10: custodians gather the results, so the way back is read from one disk | `conductor`: `TestAPipelineGoesBackToAStepThatEveryStageCanReach`, `TestADiskThatClaimsTheLostStepsHidesNoStallFromTrainersThatAreAllStuck`, and the one on accepting above |
| `conductor`: `heirs_test.go` (three were expected to fail), `TestTheStateThatAStageRollsBackToIsOffered…` (two) | 7: anybody may serve a named file | `conductor`: `TestARewindGoesOnceAndOnlyToACheckpoint`; `TestJoinersAreToldOfThoseWhoHaveFetchedMore` |
| `conductor`: `comparing_test.go` | 4: no peer can ask for a comparison | none is needed: the request is gone |
| `conductor`: `drift_test.go` and `trust_test.go` on lone sketches, witnesses, followers' votes, dissents, copies and slack; `TestAReplicaThatASuccessorHasNotHeardMayHaveVoted` | 9: a sketch makes nothing true. *Behaviour changed*: a follower no longer stops a lone member's step, but disagrees at the next checkpoint, and no tolerance is widened | `alarm`: `TestCounts`; `conductor`: all of `sketches_test.go`, which also has the tests that were ported unchanged |
| `conductor`: `TestAmongReplicasThatWereExactTheSmallestMishapIsRefused` | ported. A new leader counts its 16 steps anew | `alarm`: the same name; `test_among_machines_that_round_alike_the_smallest_mishap_is_refused_at_once` |
| `conductor`: `TestAPartyToATieIsRefusedThoughItWasOutAlready` | ported: the receipt's `tie` has it replay, with no drop | `TestAPartyToATieMustReplayThoughItWasOutAlready` |
| `conductor`: `TestALoneMemberWaitsForAnArchiveThatHasYetToHearOfItsFirstState` | 7: an archive begins from a checkpoint, never from a member's save | `TestTheFirstStepOfASmallStageWaitsForAnArchiveThatIsGivenItsFirstWeights`, `TestNoStepWaitsLongForAnArchiveToTakeAStateThatItIsNotOffered` |
| `drift`: `TestElections`, `TestTheReferenceIsTheMostTypicalReplica` | 9: a plurality is now a tie | `alarm`: `TestCounts`, `TestACampsSketchIsItsMostTypicalReplicas` |
| `ledger`: `TestReceiptsAreKeptWhileATieStands` | 8 | `ledger`: `TestReceiptsAreKeptSinceTheOlderSettledCheckpoint` |
| `observe`: `TestTheNoteOnOneReplicasWordAllowsForAnOlderRelease` | 5: the basis says what a file rests on | the export's own tests |
| `cmd`: `TestARollbackInAStoppedRunSaysHowToHaveAStuckTrainerWait` | 10: a rollback needs no trainer | `conductor`: `TestAStoppedRunsRollbackIsStillOnOfferOnceItsStuckTrainerHasExited`, no longer expected to fail; `outside`: `TestAStoppedRunRollsBackWithOnlyItsArchiveThere` |

## A peer's side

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

## The archive

The new tests are in `internal/test/outside`, unless a row names another package. Their trainers follow the documented loop, and every export and newcomer is compared with weights that are computed from the receipts.

| Old test | Invariant | New test |
| --- | --- | --- |
| `TestTheStepsBeforeAnyIsSavedOutliveTheDiskOfTheirOnlyMember`, `TestTheStepThatFollowsAStagesFirstStateAtOnceIsOnTwoDisks` | ported | the cases of `TestAConfirmedStepOutlivesTheDiskOfItsOnlyMember` |
| `TestAnExportPassesOverAStateThatRestsOnARevokedKey`, `TestAnExportWithNoCoordinatorPassesOverAKeyThatWasRevokedWhileTheArchiveWasOff`, `TestStatusPromisesNoExportOfARevokedKeysState` | 3 and 5: no key's word alone makes a state, and a single machine's is marked | `TestOneMembersForgeryReachesNeitherAJoinerNorTheExport`, `TestALoneReplicasModelIsExportedWithNoCoordinator` |
| `TestTheLastStepOfAKilledRunIsExportedOnlyOnTheOrganisersWord` | 7: only what a checkpoint names is exported | `archivestore`: `TestOnlyWhatACheckpointNamesIsExported`; `TestALastStateThatNobodyHasSavedIsMissedByTheExportUntilTwoNewcomersReplayIt`, `TestAComputingArchiveHasTheLastStepOfAForgerThatWasAloneAndIsKilled` |
| `TestAnExportWithNoCoordinatorPassesOverAStateThatATieHasTakenBack`, `...ATieTookBackWhileTheArchiveWasOff`, `TestARestoreGivesNoStateBackThatALaterTieHadTaken`, `TestAnExportPassesOverADepartedReplicasStateThatAJoinerHasRecomputedOtherwise` | 5 and 9: a sketch makes nothing true, so a tie has nothing to take back. An unsettled checkpoint is loaded by nobody else, is exported with a note, and gives way to a better one. | `TestALateArchiveLetsANewcomerRecomputeALoneFirstReplica`, `archiver`: `TestAnUnsettledCheckpointGivesWayOnlyOnceTheBetterOneIsHere`; `TestAnArchiveThatReturnsObjectsToWhatTwoKeysHaveAgreedOn` |
| `TestABackupFailsIfATieCouldTakeItsWeightsBack`, `TestABackupFailsIfItsWeightsMayBeForged` | 8: a backup counts only on a settled checkpoint and the results since | `TestABackupOfALoneVolunteersStepsLetsANewcomerRecomputeThem` |
| `TestABackupFailsWithoutAnArchiveWhileItsCoordinatorAwaitsItsPeers` | ported | a case of `TestABackupFailsWithoutAnArchiveThoughItsLeaderHasHeardNobodyWithAState` |
| `TestARestoreBringsBackFirstWeightsThatOthersHadReplaced` | ported | within `TestTheLastBackupStillWorksAfterAnEarlierOneHasBeenRestored` |
| `TestAnArchiveGivesUpAForgeryOnceTheHonestSaversAreBack`, `TestAnArchiveThatIsRestartedGoesOnComparing`, `TestAnArchiveThatIsKilledBeforeItHasComparedAStateDoesNotCountOnIt` | 3 and 7: the archive counts on nothing that two computations have not agreed on | the cases of `TestAPauseOfTheHonestSaversLetsNoForgeryThrough`; `checkpointstore`: `TestWhatAnOlderReleaseHadNotSealedIsNeverInherited` |
| `TestAnArchiveThatIsKilledBeforeItHasComparedTheLastCopyGivesItToANewcomer` (expected to fail) | 3: a file is synced before it is named | `TestAConfirmedStepOutlivesTheDiskOfItsOnlyMember`, `TestAnArchiveThatIsKilledBeforeItHasSealedTheLastCopyGivesItToANewcomer` |
| `TestASaverThatAnswersNoProbeDoesNotKeepAJoinerOutForGood` (expected to fail) | 4: one that is mute is replaced | `TestAStateThatIsWithheldKeepsNeitherAJoinerNorTheArchiveOut` |
| `TestTwoUnlikeVolunteersAreEnoughForABackupAndForAnExportWithNoCoordinator`, `TestTheLastStepIsExportedThoughTheNewcomersThatReplayItRoundDifferently` | ported | `TestTheLastStepIsExportedThoughTheNewcomersThatReplayItSaveOtherBytes` |
| `TestTwoNewcomersStatesThatShareOnlyASketchAreKeptButNotExported` | 6: nobody wins | `TestTwoNewcomersStatesThatShareOnlyASketchAreNamedAndNotExported` |
| `checkpointstore`: `record_test.go`; `archivestore`: `TestAStateThatIsStillBeingComparedIsNotExported`, `TestAStateThatIsTooOldToTraceKeepsWhatSpeaksForAndAgainstIt` | 7: no disk records what vouches for a file | `checkpointstore`: `origin_test.go`; `archivestore`: `TestOnlyWhatACheckpointNamesIsExported`, `TestAStateInDoubtIsExportedOnlyByItsStep` |
| `likeness`, `peer`'s `probe_test.go` | 4: the second key compares the whole file | `agreement`, with `untrusted_test.go` |
| `checkpoint/archive`: what it keeps, unreadable states, backups, damage, full disks, first weights, rollbacks | ported | `archiver` |
| `checkpoint/archive`: one key's states, ties, forgeries, and the way back that checks a lone replica | 5 and 8: the floor stays until a checkpoint is settled | `archiver`: `TestAnArchiveThatGetsNoNewerCheckpointKeepsItsOwnAndTheResultsSinceUnlessItIsFull`; `TestALateArchiveLetsANewcomerRecomputeALoneFirstReplica` |
| `checkpoint/archive`: `TestACopyThatIsBehindSkipsNoStepOfABackupThatItCanStillGet` | A backup whose steps the archive lacks fails. | `TestABackupThatIsMadeWhileTheArchiveIsAwaySaysSoAndLosesNothing` |

## The simulator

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
| `TestAForgerThatComesBackWithANewKeyIsNotItsOwnSecondWitness`, which was expected to fail | 4: both keys are heard after the draw | `checkComputers`, with a forger that loses its disk and key like any machine |
| `TestAPipelineWithATieIsOfferedTheLastStepThatAllStagesCanReach`, `TestARollbackGivesUpNoStepThatAMovedPeerHasReplayed`, `TestAPipelineRollsBackNoFurtherForAResultThatOnlyAMovedPeerHasReplayed`, `TestATrueStateThatATieHasTakenBackSparesItsStepsARollback`, `TestTheLastHolderOfAStalledStageIsGivenTimeWhenItWakes` | 10 | `checkOffer`, and `checkRollback`, which now allows no rollback unasked |
| `TestNoResultIsDroppedOnAdviceFromBeforeARollback` | 8 | `checkNeeded`, which wants three other disks where the old check wanted one |
| `TestAStageWhosePeersHaveAllDiedIsGivenOthersBeforeTheRunEnds`, `TestTheArchiveVouchesForTheLastStateThatOneHeirHasRecomputed` | the end of a run makes a checkpoint | `wantsLastStep`, now also without an archive |
| `TestANewcomerMissesNoStepForALoneReplicaThatIsGone`, `TestAPeerThatLacksALostResultGetsBackInWhileALoneReplicaTrainsOn`, `TestAReturnerWhoseFirstWeightsGaveWayRecomputesFromTheNamedOnes`, `TestARefusedOwnerThatHandsInAgainIsScheduledAsOneThatMayOwn`, `TestNoStepWaitsForAnArchiveThatWillNotBeginWithoutAState` | unchanged | the same rules of the judge: `checkDrops`, progress, `checkReserves`, `checkClock` |
| `TestTheJudgeLooksPastAbortsForTheReceiptThatBearsASnapshotOut` | the excuse that it bounded is gone | `isRuined` excuses a stall only if no checkpoint at all is held |
| `TestASecondHangHoldsAStepUpNoLongerThanTheFirst`, `TestAMemberKeepsItsPlaceThroughFourHiccupsInOneRound` | still open, and still expected to fail | the same names, struck by a script in place of a seed, under the same limits |

The judge has two new excuses for a peer that is left out as it catches up: for two steps after it was told of a
disagreement, as after a refusal; and while the faults have left its stage no way to the present state.

Planted bugs in code that is gone were planted anew in `replica`, `shelf`, `registrar` and `alarm`, or are among the breaks of the ten invariants.

## Python, and versions

| Old test | Invariant | New test |
| --- | --- | --- |
| `test_trainers_that_have_only_loaded_their_statistics_do_not_vouch_for_each_others` | 4: a file's author is one that had weight, whatever bytes idle trainers share | `registrar`: `TestEveryKeyIsDrawnInTimeAndAnAuthorHasHadWeight` |
| `test_two_replicas_that_differ_both_recompute_their_state` | 9: a tie drops nobody | the same name. It reads the sides from the abort, and checks that each was given other weights. |
| `test_looking_ahead_calls_no_hook_outlives_a_nan_and_hides_no_change` | 5: a lone member computes twice | the same name. It counts distinct updates, and checks that no hook runs while a step is under way. |
| `test_newcomers_make_the_last_step_of_a_deserted_run_exportable` | a polite leave makes a checkpoint | the same name, with the first volunteer killed |
| `ledger`: `TestAReleaseStillSpeaksTheVersionBefore` (was expected to fail) | none: the promise is withdrawn | `TestAnUpgradedCoordinatorSaysThatItWaitsForOlderOnes` |
