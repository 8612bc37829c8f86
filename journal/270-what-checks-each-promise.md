# What checks each promise

[The promises](../docs/promises.md) are checked in four ways, so that no one mistake hides a break:

- the **simulator**, `swarmweave lab sim`: the protocol's own code under seeded faults (`TestSeeds`), and planted bugs
  that it must catch (`TestPlantedBugs`);
- the **judge**, `swarmweave lab check`, which follows every lab run and soak. `TestPlantedRecordsFail` shows that it
  notices each kind of broken promise;
- Go tests, by name: `go test -run NAME ./...`. One of them, `TestSearch`, tries [every order of events](46-the-search.md)
  on a small round of the commit core, and `scripts/checks/search` runs it in full;
- the **audit**, `scripts/checks/audit/run`: a second client and judge that share no code with the rest. It runs the real
  binary and sees only what trainers and the organiser see. Its trials are in `scripts/checks/audit/trials`.

| Promise | Checked by |
| --- | --- |
| 1. One outcome | the simulator, the judge, `TestCommitRules`, `TestStagesCommitAtOnceAndEachStepOnce`, `TestTheFirstHandInStands`, `TestVectorInstructionsGiveTheSameBits`, `TestTheDecodedMeanIsUnbiased`, `TestEveryStageAppliesAStepOrNone`, `TestReceiptsThatGoTogetherAreAllStoredOrNone`, `TestLinkedGroupsGetOneAverage`, `TestMeanNeverFusesMultiplyAndAdd`, and the audit's `bad_habits`, `another_gradient_after_a_restart`, `a_member_dies_holding_the_result`, `a_peer_is_cloned` and `leader_sleeps`. |
| 2. Slices | `TestAnyThroughputsGiveValidSlices`, `TestReadRefusesUnsoundSchedules`, `TestAPeerOfZeroThroughputCountsButOwnsNothing`, `TestStepsAbortUntilSomePeerCanAggregate`, `TestAStageWithoutAnOwnerBorrowsOne`, the simulator's `guests` story, the judge, and the audit, which checks every receipt. |
| 3. The deadline | the simulator, the judge, [an exhaustive search](46-the-search.md) of the commit core, `TestAPeerThatAlwaysDisagreesCannotKeepARoundOpen`, `TestStragglersCannotKeepARoundOpenPastItsHardEnd`, `TestDeathsCannotKeepARoundOpenPastItsHardEnd`, `TestAJoinerGetsInOrIsToldWhichDeadlineWouldDo`, `test_joining.py`, and the audit's `stragglers` and `cuts_between_peers`. |
| 4. Plans | the simulator, the judge, `TestCommitRules`, `TestATagNamesAllOfAMembership`, `TestAPeerThatSleepsThroughANewPlanIsRefused`, the audit's `plans_change` and `mayhem`, and for microbatches and states the simulator's training stories, `scenarios/pipeline-plans.yaml` and `lab soak --stages 3`. |
| The archive | the simulator's `archive` story, `TestNoStageRollsBackByItselfThoughAllWhoHadTheStepsAreRevoked`, `test_one_model.py`, `test_archive.py`, `test_end_of_run.py`, `test_archive_damage.py`, `scripts/checks/archive_drill.py`, and the audit's swarms `archive`, `archive-coded` and `archive-troubled`. |
| A minority of coordinators commits nothing. | `TestAMinorityCommitsNothing`; audit: `minority`, `leader_keeps_its_peers` |
| A pause, a stop, a deadline or a learning rate holds from one step, in every stage and in every replay. | `TestAPauseLetsTheOpenRoundEndAndOutlastsItsCoordinator`, `test_controls.py` |
| No log holds a round up, and a leader that is stuck loses the lead. | `TestALogThatNobodyReadsHoldsNothingUp`, `TestAStuckLeaderLosesTheLead`, `TestAStuckCoordinatorStartsAfresh` |
| A coordinator on an old or empty disk catches up before it votes or answers. | `TestOldDisksWaitForAPeerThatIsSlowToComeBack`, `scripts/checks/ledger-storm`, `TestABadDiskWhileTheLeaderIsDownAndTheRestLag`, `TestAFounderOnItsFirstDiskWaitsWhileTheOthersAreDown`, `TestRealProcesses`; audit: `old_disk_…`, `empty_disk_…` |
| No receipt or plan is lost. | `TestAllRestart`, `TestATornOrDamagedLog`, `TestTheStoreStaysBounded`, `TestBackupAndRestore`, `TestAFirstDiskFromBeforeARestoreReplacesNoLedger`, `TestALedgerWithStepsThatItsSuccessorLacksIsKept`; audit: `all_coordinators_die`; power loss |
| A damaged copy of the ledger is never served, copied, backed up or restored. Its coordinator replaces it unaided. | `TestRandomCorruption` (`scripts/checks/corrupt-ledger` for 200, also with `-live`), `TestNoFlippedBitChangesAnythingUnnoticed`, `TestEveryMissingRecordIsNoticed`, `TestDamageUnderARunningMember`, `TestAReplicaThatDiffersIsReplaced`, `TestALeaderThatDiffersReplacesNoSoundCopy`, `TestTwoEqualCopiesOutvoteTheirLeader`, `TestTwoLedgersThatDifferAfterAnOutageWaitForTheOrganiser`, `TestARecordThatIsNotTheOneAskedForIsNotServed`, `TestADamagedCopyIsRefusedWhereverItArrives`; audit: the swarms `rot` and `lone-rot` |
| No state or result of a lost step is given to a trainer, and no such state is deleted. | `TestNothingOfTheStepsThatARestoreLostComesBack`, `TestNothingOfTheStepsThatAForcedStartLostComesBack`; audit: `states_after_a_restore`, `away_through_…` |
| No gradient counts that was computed on other weights than the stage's, and no such state is offered. | `test_drift.py`, the simulator, `scenarios/drift.yaml`; audit: `a_trainer_skips_a_step` |
| A tie between replicas costs time, never the model. No seat wins it, nor the side that is quicker or left alone. | `test_drift.py`, the simulator's `ties` story, `TestOnlyASecondVoteOrTheOrganiserEndsATieThatOneSideHasLeft` |
| Only the ledger says what the model is: the ten invariants hold. | the simulator's `states` story, `test_one_model.py` |
| A result is on three members' disks before any trainer sees it. | the simulator; audit: `stage_dies_after_a_commit`, `everything_dies`; power loss |
| A peer that missed a commit gets the same bytes. | `TestARestartedPeerGetsTheSameBytes`, `TestAResultOutlivesAMoveToAStageThatIsAhead`; audit: `missed_commit` |
| A damaged file or a full disk gives no wrong answer. | `TestDamageIsNoticedAndCanBeMended`, `TestAPeerWithAFullDiskStaysAMember`; audit: `damaged_results`, `full_disks` |
| No input crashes a peer or a coordinator. | `scripts/checks/fuzz`: `FuzzRequest`, `FuzzOrders`, `FuzzLane`, `FuzzMember`, `FuzzHear`, `FuzzCalls`, `FuzzDialBack`, `FuzzStation` and others |
