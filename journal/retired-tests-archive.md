# Retired tests: the archive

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
| `likeness`, `peer`'s `probe_test.go` | 4: the second key compares the whole file | `agreement` |
| `checkpoint/archive`: what it keeps, unreadable states, backups, damage, full disks, first weights, rollbacks | ported | `archiver` |
| `checkpoint/archive`: one key's states, ties, forgeries, and the way back that checks a lone replica | 5 and 8: the floor stays until a checkpoint is settled | `archiver`: `TestAnArchiveThatGetsNoNewerCheckpointKeepsItsOwnAndTheResultsSinceUnlessItIsFull`; `TestALateArchiveLetsANewcomerRecomputeALoneFirstReplica` |
| `checkpoint/archive`: `TestACopyThatIsBehindSkipsNoStepOfABackupThatItCanStillGet` | A backup whose steps the archive lacks fails. | `TestABackupThatIsMadeWhileTheArchiveIsAwaySaysSoAndLosesNothing` |
