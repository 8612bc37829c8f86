# Known bugs

K1 to K114 are what a model found in the project's records at `15125bd6`. Each state is by the linked files, which name the fixes' tests.

| | State | Journal | Marked test |
| --- | --- | --- | --- |
| K1 | fixed | [A lone coordinator on an old disk decided committed steps again](../bugs/lone-old-disk-carries-on.md) | `TestOldImagesWaitForTheArchiveAndItShowsThemUp` |
| K2 | fixed | [A lone coordinator cannot tell that its log has lost its end](../bugs/a-lone-log-loses-its-end.md) | `TestOldImagesWaitForTheArchiveAndItShowsThemUp` |
| K3 | assumed | [Two old disks of three can lose confirmed receipts](../bugs/two-bad-disks.md) | `TestOldImagesWaitForTheArchiveAndItShowsThemUp` |
| K4 | fixed | [The first coordinator's old disk is believed while it is alone](../bugs/a-founders-old-disk-is-a-second-bad-one.md) |  |
| K5 | assumed | [The organiser's word for an old disk loses receipts](../bugs/a-forced-old-disk-loses-receipts.md); [A `--force` that was left in a variable held at every start](../bugs/force-holds-at-every-start.md) | `TestAForcedOldDiskGoesOnFromWhatAMajorityHas` |
| K6 | fixed | [A step can be committed to one disk](../bugs/three-disks-can-be-one.md) |  |
| K7 | fixed | [A verdict that waited for the other stages committed on no disk, or with a revoked peer](../bugs/barrier-holds-a-stale-verdict.md) |  |
| K8 | fixed | [Step 1 of a stage of two did not wait for an archive that the conductor had yet to advise](../bugs/pair-does-not-wait-for-a-new-conductors-archive.md) |  |
| K9 | fixed | [Without an archive, a stage's steps went with its few workers](../bugs/resting-peers-keep-no-copy.md) |  |
| K10 | fixed | [A replaced custodian deleted a copy on which a checkpoint counted](../bugs/a-replaced-custodian-deletes-a-counted-copy.md) |  |
| K11 | fixed | [A checkpoint was written one disk short](../bugs/a-checkpoint-is-written-one-disk-short.md) |  |
| K12 | fixed | [Two of the simulator's ends lacked their checkpoint by its own fault](../bugs/the-simulators-trainer-dropped-a-save.md) |  |
| K13 | partly fixed | [Two trainers that end unannounced, and then differ, leave no last checkpoint](../bugs/unsaid-ends-leave-no-last-checkpoint.md) | `TestTwoThatEndUnannouncedAndDifferLeaveTheirLastStep` |
| K14 | partly fixed | [`export` succeeded with another model than the one asked for](../bugs/export-succeeds-with-another-model.md); [Two trainers that end unannounced, and then differ, leave no last checkpoint](../bugs/unsaid-ends-leave-no-last-checkpoint.md) | `TestTwoThatEndUnannouncedAndDifferLeaveTheirLastStep` |
| K15 | fixed | [A replay through a rotten result cost the live state](../bugs/a-replay-costs-the-live-state.md) |  |
| K16 | fixed | [A pipeline rolled back to a state that no disk had synced the way to](../bugs/replayed-results-are-not-synced.md) |  |
| K17 | fixed | [`peer`, `archive` and `export` deleted the user's own files](../bugs/foreign-files-deleted.md) |  |
| K18 | fixed | [A restore's generation came from the clock alone](../bugs/generation-from-the-clock.md) |  |
| K19 | fixed | [A backup that lost its last answer said to rely on the one before, which had lost its weights](../bugs/a-backups-last-answer-is-lost.md) |  |
| K20 | fixed | [Undoing an edition deleted the step before it](../bugs/undoing-an-edition-deletes-the-step-before-it.md) |  |
| K21 | fixed | [A peer that died before its upload took its share from one stage only](../bugs/a-late-death-splits-a-step.md) |  |
| K22 | fixed | [A pause of 4.5 s committed 37 microbatches in one stage, and 17 in the next](../bugs/a-pause-commits-a-split-step.md) |  |
| K23 | fixed | [The guard kept cutting a large honest batch](../bugs/guard-keeps-cutting-a-large-honest-batch.md) |  |
| K24 | fixed | [The guard suspended a volunteer with other data](../bugs/guard-suspends-an-honest-shard.md) |  |
| K25 | fixed | [The guard cut a heavy newcomer's weight](../bugs/guard-changes-an-honest-average.md) |  |
| K26 | fixed | [Replicas in doubt trained on](../bugs/replicas-in-doubt-train-on.md) |  |
| K27 | fixed | [A lone member with bad memory commits a wrong digest](../bugs/lone-member-wrong-digest.md) |  |
| K28 | fixed | [A replica that hands in alone is believed](../bugs/lone-replica-is-believed.md) |  |
| K29 | assumed | [A mishap within the tolerance passes for rounding](../bugs/small-mishap-passes-for-rounding.md) |  |
| K30 | partly fixed | [Some seeds with states still fail](../bugs/seeds-with-states-fail.md); [One key was believed alone, though a member that had been moved had saved the step](../bugs/a-moved-members-save-was-ignored.md) |  |
| K31 | fixed | [An archive that starts late trusts the checkpoint that it finds](../bugs/a-late-archive-audits-nothing-earlier.md); [An export did not wait for the audit](../bugs/run-ends-before-the-archive-has-audited.md) |  |
| K32 | fixed | [With overlap, a frame is sent under an older plan](../bugs/a-frame-leaves-under-an-older-plan.md) |  |
| K33 | fixed | [A coded block gives a small tensor a large neighbour's error](../bugs/a-block-straddles-two-tensors.md) |  |
| K34 | fixed | [A trainer that names no state may ignore a rollback](../bugs/a-stateless-trainer-ignores-a-rollback.md) |  |
| K35 | fixed | [A trainer that named no stage had its values counted in another](../bugs/a-trainer-that-names-no-stage-is-believed.md); [Around a first step, they still could](../bugs/a-first-move-goes-unnoticed.md) |  |
| K36 | fixed | [A loss can use a weight of no stage unseen](../bugs/an-unwatched-loss-uses-a-foreign-weight.md) |  |
| K37 | fixed | [In Lightning, a short batch's fields can pass for its samples](../bugs/fields-pass-for-samples.md) |  |
| K38 | fixed | [Master weights outside an optimizer's state undo DiLoCo's outer step](../bugs/hidden-master-weights-undo-the-outer-step.md) |  |
| K39 | fixed | [An optimizer that stops reading its rate misses the organiser's factor](../bugs/a-hidden-rate-misses-the-factor.md) |  |
| K40 | assumed | [A change of weights that is undone within a task taints a pipeline](../bugs/an-undone-change-taints-a-pipeline.md) |  |
| K41 | fixed | [An export's running statistics were one machine's](../bugs/an-exports-statistics-are-one-machines.md) |  |
| K42 | fixed with published code | [Volunteers with another loss train along unnoticed](../bugs/other-code-trains-along.md) |  |
| K43 | fixed | [One quick key committed alone, if the others computed for longer than the deadline](../bugs/a-quick-key-shuts-the-others-out.md) |  |
| K44 | partly fixed | [One flipped bit in an owner's memory committed](../bugs/an-owners-flipped-bit-commits.md); [A lying member can bias a stage's average, or stop the stage](../bugs/a-liar-can-bias-or-stop-a-stage.md) | `TestNoOwnerHalvesItsSlices` |
| K45 | open | [A lying member can bias a stage's average, or stop the stage](../bugs/a-liar-can-bias-or-stop-a-stage.md) | `TestNoOwnerHalvesItsSlices` |
| K46 | partly fixed | [A lying member can bias a stage's average, or stop the stage](../bugs/a-liar-can-bias-or-stop-a-stage.md) | `TestFalseSumsAbortNoLateStep` |
| K47 | assumed | [A flipped sign, or a weight that was always false, counts until it is revoked](../bugs/attacks-that-look-like-honest-work.md) | `TestAFaultIsNamedForAsLongAsItGoesOn` |
| K48 | assumed | [A flipped sign, or a weight that was always false, counts until it is revoked](../bugs/attacks-that-look-like-honest-work.md) | `TestAFaultIsNamedForAsLongAsItGoesOn` |
| K49 | open | [A lying member can bias a stage's average, or stop the stage](../bugs/a-liar-can-bias-or-stop-a-stage.md) | `TestWildActivationsBesideOneNeighbourSuspendTheirSender` |
| K50 | open | [A lying member can bias a stage's average, or stop the stage](../bugs/a-liar-can-bias-or-stop-a-stage.md) | `test_a_wild_vector_is_kept_out_of_a_plain_average` |
| K51 | open | [A lying member can bias a stage's average, or stop the stage](../bugs/a-liar-can-bias-or-stop-a-stage.md) | `TestHalfOfTheVotersCannotCommitAResultThatIsNotFinite` |
| K52 | open | [A lying member can bias a stage's average, or stop the stage](../bugs/a-liar-can-bias-or-stop-a-stage.md) | `TestTwoNeighboursFrameNobody` |
| K53 | open | [One invite makes many keys](../bugs/one-invite-makes-many-keys.md) | `TestABannedMachineCannotReturnWithANewKey` |
| K54 | open | [A few keys can choose or lose a stage's weights](../bugs/few-keys-choose-the-weights.md) | `TestTwoKeysInLeagueWriteNoCheckpointAgainstFourSoundOnes` |
| K55 | open | [A few keys can choose or lose a stage's weights](../bugs/few-keys-choose-the-weights.md) | `TestTwoKeysInLeagueWriteNoCheckpointAgainstFourSoundOnes` |
| K56 | open | [A few keys can choose or lose a stage's weights](../bugs/few-keys-choose-the-weights.md) | `TestTwoKeysInLeagueWriteNoCheckpointAgainstFourSoundOnes` |
| K57 | open | [The first trainer picks the values of a new head](../bugs/first-trainer-picks-other-new-tensors.md) | `test_the_first_trainer_does_not_choose_the_values_of_new_adapters` |
| K58 | open | [A few keys can choose or lose a stage's weights](../bugs/few-keys-choose-the-weights.md) | `TestTwoKeysInLeagueWriteNoCheckpointAgainstFourSoundOnes` |
| K59 | open | [A member of three that fakes its progress aborts one step in 65](../bugs/faked-progress-aborts-a-step-of-three.md) | `TestAMemberWhoseDownloadNeverEndsAbortsNoStep` |
| K60 | partly fixed | [A lying member can bias a stage's average, or stop the stage](../bugs/a-liar-can-bias-or-stop-a-stage.md) | `TestOneOfTwoMembersCannotAbortEveryStep` |
| K61 | open | [A lying member can bias a stage's average, or stop the stage](../bugs/a-liar-can-bias-or-stop-a-stage.md) | `TestAPeerThatClaimsGreatSpeedSwallowsNothing` |
| K62 | open | [A lying member can bias a stage's average, or stop the stage](../bugs/a-liar-can-bias-or-stop-a-stage.md) | `TestALiarBesideOneReplicaStopsNoCheckpoints` |
| K63 | fixed | [A restore gives an invite its uses back, and forgets bans for a while](../bugs/a-restore-gives-an-invite-its-uses-back.md) | `TestASpentInviteStaysSpentAfterARestore` |
| K64 | fixed | [A backup can sign code for every volunteer](../bugs/a-backup-can-sign-code.md) | `TestABackupCannotSignCode` |
| K65 | fixed | [Invites and tokens showed in `ps` for the whole run](../bugs/invites-and-tokens-show-in-ps.md) |  |
| K66 | open | [Members and local users see too much](../bugs/members-and-local-users-see-too-much.md) | `TestAMemberIsToldNoOthersAddress` |
| K67 | partly fixed | [Members and local users see too much](../bugs/members-and-local-users-see-too-much.md) | On Linux, `TestOtherUsersReadOnlyTheMetricsUnlessThePageIsShared` passes. |
| K68 | open | [While one of three coordinators is away, a second that restarts waits](../bugs/two-of-three-wait-after-a-restart.md) | `TestTwoOfThreeGoOnAfterOneOfThemRestarts` |
| K69 | open | [A lone coordinator that has been off for over a minute waits for the organiser if half of its peers are gone](../bugs/a-lone-coordinator-waits-for-the-organiser.md) | `TestALoneCoordinatorThatHasBeenOffForLongGoesOnWithOnePeer` |
| K70 | open | [A stage whose last steps are lost with all their holders waits for the organiser](../bugs/a-wiped-stage-waits-for-the-organiser.md) | `TestAStageWhoseHoldersAreGoneForGoodGoesOnUnaided` |
| K71 | fixed | [`restore` asked nothing beside a live run, and made a run of three one of one](../bugs/a-restore-stops-the-live-run.md) |  |
| K72 | partly fixed | [A wrong save held a halted run for good](../bugs/a-wrong-save-holds-a-halted-run.md); [Some seeds with states still fail](../bugs/seeds-with-states-fail.md) | `TestOtherSeedsWithStates` |
| K73 | open | [Some seeds with states still fail](../bugs/seeds-with-states-fail.md) | `TestOtherSeedsWithStates` |
| K74 | open | [A joiner on a very slow line trails a lone member for minutes](../bugs/a-slow-joiner-trails-a-lone-member.md) | `TestASlowJoinerBesideALoneMemberGetsIn` |
| K75 | open | [A joiner on a very slow line trails a lone member for minutes](../bugs/a-slow-joiner-trails-a-lone-member.md) | `TestASlowJoinerBesideALoneMemberGetsIn` |
| K76 | open | [Nobody can replay the steps of an earlier edition that had no published code](../bugs/own-scripts-cannot-replay-across-an-edition.md) | `TestAVolunteersOwnScriptJoinsBeforeTheChangesCheckpointIsSettled` |
| K77 | fixed | [A stage waits half an hour for an edition's settings](../bugs/a-tied-poll-waits-half-an-hour.md) |  |
| K78 | fixed | [An archive's own mishap can pause the run](../bugs/an-archives-mishap-pauses-the-run.md) |  |
| K79 | open | [Two kinds of seed fail with overlap or a bound on the noise](../bugs/seeds-with-overlap-or-noise-fail.md) | no test |
| K80 | open | [Two kinds of seed fail with overlap or a bound on the noise](../bugs/seeds-with-overlap-or-noise-fail.md) | no test |
| K81 | fixed | [bfloat16 replicas with unlike kernels agreed for only 16 steps](../bugs/bfloat16-replicas-part.md) |  |
| K82 | fixed | [A stage has no owner once the run's only one has been moved far ahead](../bugs/an-only-owner-moves-on-early.md) |  |
| K83 | open | [Results fill a small disk while a trainer without a state is away](../bugs/an-absent-trainer-fills-a-small-disk.md) | `TestSmallDisksGoOnWhileATrainerWithoutAStateIsAway` |
| K84 | partly fixed | [Without an archive, the first weights leave with their maker](../bugs/no-archive-keeps-the-first-weights.md) | `TestAPipelineBeginsThoughTheMakerOfItsFirstWeightsIsGone` |
| K85 | fixed | [A hung script is never restarted](../bugs/a-hung-script-is-never-restarted.md) |  |
| K86 | fixed | [A buffer that changes its shape crashes the trainer](../bugs/a-growing-buffer-crashes-a-trainer.md) |  |
| K87 | refuted | [Under several faults at once, a round can end over 2 s past its deadline](../bugs/repairs-run-past-the-deadline.md) | |
| K88 | open | [Rounds end late beside slow joiners, and on an overloaded machine](../bugs/rounds-end-late-without-a-fault.md) | `TestTwoSlowSendersCostNoSoundOwnerItsSlices` |
| K89 | open | [Rounds end late beside slow joiners, and on an overloaded machine](../bugs/rounds-end-late-without-a-fault.md) | `TestTwoSlowSendersCostNoSoundOwnerItsSlices` |
| K90 | fixed | [A lone member waits for a slow archive past the deadline](../bugs/lone-member-waits-past-the-deadline.md) |  |
| K91 | partly fixed | [A sound peer can still be left out of a step](../bugs/sound-peers-are-dropped.md) | `TestASoundMemberKeepsItsPlaceHoweverManyOwnersAreLost` |
| K92 | partly fixed | [A member behind a household's upload was dropped during a late repair](../bugs/a-household-makes-a-sound-member-late.md); [A sound peer can still be left out of a step](../bugs/sound-peers-are-dropped.md) | `TestASoundMemberKeepsItsPlaceHoweverManyOwnersAreLost` |
| K93 | fixed | [A peer that was paused amid its microbatches aborted a pipeline's step](../bugs/a-pause-aborts-a-pipelines-step.md) |  |
| K94 | fixed | [With overlap, a trainer's restart costs two steps](../bugs/a-restart-with-overlap-costs-two-steps.md) |  |
| K95 | open | [A lagging stage skipped steps, or kept the peers that were sent to it waiting](../bugs/lagging-stage-skips-steps.md) | `TestALaggingStageOfOneSkipsNoStep` |
| K96 | fixed | [An edition can begin later than was printed](../bugs/an-edition-begins-later-than-was-printed.md) |  |
| K97 | fixed | [A member that is moved amid a change leaves its checkpoint unsettled](../bugs/a-move-leaves-a-changes-checkpoint-unsettled.md) |  |
| K98 | fixed | [With overlap, an edition's first step aborts](../bugs/an-editions-first-step-aborts-with-overlap.md) |  |
| K99 | fixed | [A refused trainer is served once another edition is coming](../bugs/a-refused-trainer-is-served-before-an-edition.md) |  |
| K100 | open | [A joiner fetches no result until it has a seat](../bugs/a-joiner-fetches-nothing-without-a-seat.md) | `TestAJoinerGetsAMissedResultBeforeItHasASeat` |
| K101 | open | [A member on a rough line gets its result after twice the floor](../bugs/a-rough-line-gets-its-result-late.md) | `TestAMemberOnARoughLineHasItsResultNearTheFloor` |
| K102 | fixed | [A slow downlink empties its stage](../bugs/a-slow-downlink-empties-its-stage.md) |  |
| K103 | assumed | [A member that is away for long never gets its step's result](../bugs/missed-commit-is-lost.md) |  |
| K104 | fixed | [A microbatch can be dealt a third time](../bugs/a-blackout-deals-a-step-afresh.md) |  |
| K105 | fixed | [Measuring the link spent most of a monthly cap](../bugs/measuring-the-link-spends-the-cap.md) | |
| K106 | not seen | A second invite for one person: `TestCreditAndBansAreForAPerson` enrols with two. | |
| K107 | fixed | [An export of 50,000 tensors cannot begin a run](../bugs/a-large-export-cannot-begin-a-run.md) |  |
| K108 | open | This version is untested on GPUs, macOS and Windows. | no test |
| K109 | fixed | [A member behind a household's upload was dropped during a late repair](../bugs/a-household-makes-a-sound-member-late.md) |  |
| K110 | fixed | [A write to the ledger gave up after 7 s, however long its caller allowed](../bugs/a-slow-disk-fails-a-patient-write.md) |  |
| K111 | fixed | [`retire` failed though it had worked, and then said that there was no such coordinator](../bugs/a-slow-retirement-is-called-a-failure.md) |  |
| K112 | fixed | [A sender of wild activations was now and then not suspended](../bugs/a-wild-sender-that-works-alone.md) |  |
| K113 | fixed | [Two tests failed once each](../bugs/status-lags-behind-damage.md) | |
| K114 | fixed | [A planted break of the sketches' check is not caught](../bugs/a-planted-sketch-is-not-caught.md) |  |

## Other open bugs

The proofs and later finds that are not fixed.

| Journal | Marked test |
| --- | --- |
| [A wrong gradient on right weights counts](../bugs/a-wrong-gradient-on-right-weights-counts.md) | `test_a_wrong_gradient_of_dealt_samples_stops_counting` |
| [A lone member's steps in a trial stay in production](../bugs/a-trials-lone-steps-stay-in-production.md) | `TestAStateThatATrialHasBelievedIsNotGivenToANewcomerInProduction` |
| [A rewind that only a late witness has is lost](../bugs/a-rewind-that-comes-back-late-is-lost.md) | `TestARewindThatOnlyALateWitnessHasComesBack` |
| [Steps from before a force by 0.3.0 did not come back](../bugs/steps-before-an-older-force-do-not-come-back.md) | `TestStepsBeforeAnEarlierReleasesForceComeBackWithoutAnUpgradedTerm` |
| [A variable that forces acts again on an image from before its use](../bugs/a-force-variable-acts-again-on-an-earlier-image.md) | `TestAWordThatWasUsedDoesNotActOnAnEarlierImage` |
| [A pipeline stalls if an edition changes its overlap](../bugs/a-pipeline-cannot-change-its-overlap.md) | `test_a_pipeline_trains_on_with_another_codec_or_overlap` |
| [In a pipeline, one GPU's NaN spoils its machine's work](../bugs/one-gpus-nan-spoils-a-pipelines-machine.md) | `test_a_nan_in_a_backward_pass_spoils_no_other_microbatch` |
| [First weights that rot before they are copied leave a stage on one machine's word](../bugs/rotten-first-weights-leave-one-machines-word.md) | `TestAnArchiveWhoseFirstWeightsAreLostOffersTheLastStep` |
| [Some of the simulator's seeds with editions still fail](../bugs/seeds-with-editions-that-still-fail.md) | `TestNoEditionMustBeCalledOff` |
| [Latecomers check a pipeline's last step only together](../bugs/latecomers-check-several-stages-only-together.md) | `TestLatecomersCheckAPipelinesStagesOneAfterAnother` |
| [A peer that has yet to move cannot own for its new stage](../bugs/a-mover-cannot-own-for-its-new-stage.md) | `TestAPeerThatIsYetToMoveOwnsForItsNewStageIfNobodyElseCan` |
| [A straggler can get the time of a repair](../bugs/a-straggler-passes-for-a-repair.md) | `TestNoStragglerIsWaitedForInAnySeed` |
| [A NaN in most trainers' batches aborts a step](../bugs/most-trainers-nans-abort-a-step.md) | `test_most_trainers_nans_cost_the_others_no_step` |
| [A pipeline with churn may never begin](../bugs/a-run-with-churn-never-begins.md) | None |
| [A trainer that wakes with its whole stage sheds all its cells](../bugs/a-trainer-that-wakes-sheds-all.md) | `TestAStageThatHangsBetweenTwoTasksKeepsItsShares` |
| [Beside a repair, a false weight passes the stages' check](../bugs/a-false-weight-passes-beside-a-repair.md) | `TestAFalseWeightDoesNotCommitBesideAFencedWorkerOfTheLastStage` |
| [A loss in a round's last second, or a fourth late repair, aborts the step](../bugs/a-last-or-fourth-late-repair-aborts.md) | `TestAFourthLateRepairCostsNoStep` |
| [Two seeds of pipelines fail](../bugs/two-seeds-of-pipelines-fail.md) | `TestChurnAbortsNoStepAsRefusedTwice`, `TestThreeOpenStepsHoldNoFirstStepUp` |
| [With parcels of 20 s, a sound worker is fenced](../bugs/slow-parcels-fence-a-sound-worker.md) | `TestParcelsOfTwentySecondsFenceNobody` |
| [A trainer that freezes between requests is restarted only after 30 minutes](../bugs/a-trainer-frozen-between-requests-waits.md) | no test |
| [In a large stage, a slow downloader is fenced in the next step](../bugs/a-slow-downloader-is-fenced-in-the-next-step.md) | no test |
| [With syncs of 2 s, a run crawls](../bugs/slow-syncs-make-a-run-crawl.md) | no test |
| [Two slow downlinks of three abort steps, and the sound peer is blamed](../bugs/two-slow-downlinks-drop-the-sound-peer.md) | `TestTwoSlowDownlinksOfThreeCostTheSoundPeerNoStep` |
| [A storm can cost a sound peer a step that had time for it](../bugs/storms-drop-peers-avoidably.md) | `TestAFirstHandInBeforeTheDeadlineCounts`, `TestASoundPeersUploadCountsInAStorm` |
| [In a stage of two, the guard can abort a step and blame an honest owner](../bugs/an-honest-owner-is-blamed-for-an-abort.md) | no test |
| [One replica's wrong update aborts a pipeline's step](../bugs/one-wrong-update-aborts-a-pipelines-step.md) | no test |
| [In a pipeline's stage of two, one collapsed uplink can abort a step](../bugs/a-trickle-of-an-uplink-aborts-a-stage-of-two.md) | no test |
| [Without microbatches, a plan can take a stage's last live trainer](../bugs/a-plan-takes-a-stages-last-live-trainer.md) | `TestAStageWhoseLastLiveTrainerIsMovedSoonHasAnother` |
