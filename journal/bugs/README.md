# The bugs

One file for each bug that was found in `394f3b0` or since: how it showed, its cause, its fix, its test and its cost.
[What the fixes cost](../100-what-the-fixes-cost.md) sums the costs up.

## Open

- [A pipeline with churn may never begin](a-run-with-churn-never-begins.md)
- [A trainer that wakes with its whole stage sheds all its cells](a-trainer-that-wakes-sheds-all.md)
- [Beside a repair, a false weight passes the stages' check](a-false-weight-passes-beside-a-repair.md)
- [A loss in a round's last second, or a fourth late repair, aborts the step](a-last-or-fourth-late-repair-aborts.md)
- [Two seeds of pipelines fail](two-seeds-of-pipelines-fail.md)
- [With parcels of 20 s, a sound worker is fenced](slow-parcels-fence-a-sound-worker.md)
- [A trainer that freezes between requests is restarted only after 30 minutes](a-trainer-frozen-between-requests-waits.md)
- [In a large stage, a slow downloader is fenced in the next step](a-slow-downloader-is-fenced-in-the-next-step.md)
- [With syncs of 2 s, a run crawls](slow-syncs-make-a-run-crawl.md)
- [A wrong gradient on right weights counts](a-wrong-gradient-on-right-weights-counts.md)
- [A lone member's steps in a trial stay in production](a-trials-lone-steps-stay-in-production.md)
- [A rewind that only a late witness has is lost](a-rewind-that-comes-back-late-is-lost.md)
- [A new leader forgets who shared a leaver's answer](a-new-leader-forgets-a-precedents-heir.md)
- [Steps from before a force by 0.3.0 did not come back](steps-before-an-older-force-do-not-come-back.md)
- [A variable that forces acts again on an image from before its use](a-force-variable-acts-again-on-an-earlier-image.md)
- [A pipeline's step that only some stages had heard of could not be recovered](a-pipelines-half-heard-step-needs-force.md)
- [Until a stored run speaks protocol 11, its extra values are still coded](extra-values-are-coded-at-level-10.md)
- [Latecomers check a pipeline's last step only together](latecomers-check-several-stages-only-together.md)
- [The probe cannot judge some models](the-probe-cannot-judge-some-models.md)
- [Padding that a module derives from its tokens has an honest kernel outvoted](derived-padding-outvotes-an-honest-kernel.md)
- [In a pipeline that 0.3.0 began, aborts still use samples up](an-older-pipeline-uses-its-data-up.md)
- [Some seeds with states still fail](seeds-with-states-fail.md)
- [Without microbatches, a plan can take a stage's last live trainer](a-plan-takes-a-stages-last-live-trainer.md)
- [A joiner fetches no result until it has a seat](a-joiner-fetches-nothing-without-a-seat.md)
- [A joiner on a very slow line trails a lone member for minutes](a-slow-joiner-trails-a-lone-member.md)
- [A lone coordinator that has been off for over a minute waits for the organiser if half of its peers are gone](a-lone-coordinator-waits-for-the-organiser.md)
- [A member on a rough line gets its result after twice the floor](a-rough-line-gets-its-result-late.md)
- [Two kinds of seed fail with overlap or a bound on the noise](seeds-with-overlap-or-noise-fail.md)
- [A stage whose last steps are lost with all their holders waits for the organiser](a-wiped-stage-waits-for-the-organiser.md)
- [A lagging stage skipped steps, or kept the peers that were sent to it waiting](lagging-stage-skips-steps.md)
- [Nobody can replay the steps of an earlier edition that had no published code](own-scripts-cannot-replay-across-an-edition.md)
- [A sound peer can still be left out of a step](sound-peers-are-dropped.md)
- [While one of three coordinators is away, a second that restarts waits](two-of-three-wait-after-a-restart.md)
- [A lying member can bias a stage's average, or stop the stage](a-liar-can-bias-or-stop-a-stage.md)
- [A pipeline stalls if an edition changes its overlap](a-pipeline-cannot-change-its-overlap.md)
- [Results fill a small disk while a trainer without a state is away](an-absent-trainer-fills-a-small-disk.md)
- [A few keys can choose or lose a stage's weights](few-keys-choose-the-weights.md)
- [Members and local users see too much](members-and-local-users-see-too-much.md)
- [Without an archive, the first weights leave with their maker](no-archive-keeps-the-first-weights.md)
- [In a pipeline, one GPU's NaN spoils its machine's work](one-gpus-nan-spoils-a-pipelines-machine.md)
- [One invite makes many keys](one-invite-makes-many-keys.md)
- [Rounds end late beside slow joiners, and on an overloaded machine](rounds-end-late-without-a-fault.md)
- [Two trainers that end unannounced, and then differ, leave no last checkpoint](unsaid-ends-leave-no-last-checkpoint.md)
- [Some of the simulator's seeds with editions still fail](seeds-with-editions-that-still-fail.md)
- [A member of three that fakes its progress aborts one step in 65](faked-progress-aborts-a-step-of-three.md)
- [A NaN in most trainers' batches holds a step until its deadline, and aborts it](most-trainers-nans-abort-a-step.md)
- [In a stage of two, the guard can abort a step and blame an honest owner](an-honest-owner-is-blamed-for-an-abort.md)
- [One replica's wrong update aborts a pipeline's step](one-wrong-update-aborts-a-pipelines-step.md)
- [In a pipeline's stage of two, one collapsed uplink can abort a step](a-trickle-of-an-uplink-aborts-a-stage-of-two.md)
- [A straggler can get the time of a repair](a-straggler-passes-for-a-repair.md)
- [A storm can cost a sound peer a step that had time for it](storms-drop-peers-avoidably.md)
- [Two slow downlinks of three abort steps, and the sound peer is blamed](two-slow-downlinks-drop-the-sound-peer.md)
- [The first trainer picks the values of a new head](first-trainer-picks-other-new-tensors.md)
- [A peer that has yet to move cannot own for its new stage](a-mover-cannot-own-for-its-new-stage.md)
- [First weights that rot before they are copied leave a stage on one machine's word](rotten-first-weights-leave-one-machines-word.md)

## Assumed, as no fix is possible

Each has an argument, and a line among [the assumptions](../../docs/promises.md#what-all-of-them-assume).

- [An honest member whose data changes at once can be suspended](an-honest-leap-can-be-suspended.md)
- [A flipped sign, or a weight that was always false, counts until it is revoked](attacks-that-look-like-honest-work.md)
- [A change of weights that is undone within a task taints a pipeline](an-undone-change-taints-a-pipeline.md)
- [A mishap within the tolerance passes for rounding](small-mishap-passes-for-rounding.md)
- [A member that is away for long never gets its step's result](missed-commit-is-lost.md)
- [Two old disks of three can lose confirmed receipts](two-bad-disks.md)
- [The organiser's word for an old disk loses receipts](a-forced-old-disk-loses-receipts.md)

## Fixed: lost data

- [`recover` waited for no archive that was newer than the backup](recover-waits-for-no-archive-newer-than-the-backup.md)
- [A forced start stopped listening after a second](a-force-stops-listening-after-a-second.md)
- [A command succeeded though no witness had copied it](a-command-succeeds-beside-frozen-witnesses.md)
- [A late witness displaced newer checkpoints and editions](a-late-witness-displaces-newer-checkpoints.md)
- [Receipts that came back late earned no credit](late-receipts-earn-no-credit.md)
- [A late witness's command won over a later one, or lost to none](a-late-witnesss-older-command-wins.md)
- [Containers passed for two computers](containers-pass-for-computers.md)
- [A late witness's commands were lost, or needed `--force`](a-late-witnesss-commands-are-lost.md)
- [`shard` dropped the later streams of an xz or bzip2 file](later-streams-are-dropped.md)
- [A restored ledger passed for proved](a-restored-ledger-passes-for-proved.md)
- [Newcomers began a restored run anew](an-early-backup-recovers-nothing-beside-newcomers.md)
- [A used force held again after a restore](a-used-force-holds-again-after-a-restore.md)
- [`recover` undid the organiser's changes](recover-undoes-the-organisers-changes.md)
- [`recover` dropped the steps before a forced start](recover-drops-the-steps-before-a-forced-start.md)
- [A second `recover` earned no credit](a-second-recover-earns-no-credit.md)
- [A confirmed change reached no witness](a-confirmed-change-reaches-no-witness.md)
- [Two peers on one computer pass for two machines](two-peers-on-one-computer-pass-for-two.md)
- [Receipts that old disks had lost were not taken back from witnesses](witnesses-give-no-receipts-back.md)
- [A step can be committed to one disk](three-disks-can-be-one.md)
- [An archive's old files can keep a lone member's step on one disk](old-files-delay-a-deposit.md)
- [A round that has ended, and waits for another stage, misses an archive that starts meanwhile](an-ended-round-misses-a-new-archive.md)
- [A backup that lost its last answer said to rely on the one before, which had lost its weights](a-backups-last-answer-is-lost.md)
- [A folder that was put back from a backup of its files passed for the original](a-copied-folder-passes-for-the-original.md)
- [A backup that failed took the last good one's state](a-failed-backup-takes-the-good-ones-state.md)
- [A failed read deleted the last copies of a result, and two sound joiners then loaded a wrong state](a-failed-read-deletes-a-replayed-result.md)
- [An old image, or the folder that a move had left behind, waited only 10 s for witnesses](a-folder-left-behind-carries-on.md)
- [A state that a tie had taken back counted again once the ledger forgot that tie](a-forgotten-tie-gives-a-state-back.md)
- [An archive on a disk of the advised size filled it, and never copied anything again](a-full-archive-jams-for-good.md)
- [A peer that was stopped just as the archive started left with the only newest state](a-leaver-misses-a-new-archive.md)
- [A custodian that was moved deleted results which its old stage needed](a-moved-custodian-deletes-results.md)
- [A pipeline rolled back too far, as a moved peer hid a result](a-moved-peer-hides-a-replayed-result.md)
- [Steps were given up though a peer of another stage had their results](a-moved-peers-results-are-not-found.md)
- [A new leader committed a small stage's step before the archive had found it](a-new-leader-forgets-the-archive.md)
- [A backup whose reservation was pushed out could lose its last steps unawares](a-pushed-out-backup-is-not-told.md)
- [In a pause, the heir of a lone member could give its state to nobody](a-replaying-heir-gives-nobody-the-state.md)
- [A peer that has moved and restarted can make a pipeline roll back to the wrong step](a-restarted-peer-mislabels-its-results.md)
- [A rollback was offered while the last holder was back and about to go on](a-rollback-is-offered-as-the-holder-returns.md)
- [Steps were offered to be given up while a moved peer had their results](a-second-rollback-goes-too-far.md)
- [The archive could let a backup's state go while the backup was being written](a-slow-backup-misses-its-state.md)
- [A forger's successor made the archive delete the last true state](a-successor-displaces-the-last-true-state.md)
- [A tie could have a pipeline offered a rollback past a whole model that the archive had](a-tie-takes-a-pipeline-too-far-back.md)
- [A later tie made a sound backup useless](a-tie-voids-a-sound-backup.md)
- [A rollback gives up steps whose true state a tie has taken back](a-tie-voids-the-only-way-on.md)
- [A peer that woke up deleted a state on old advice](a-woken-peer-deletes-a-state.md)
- [Aborts pushed out the receipts that led from the archive's state](aborts-outlive-receipts.md)
- [A backup counted on a state that the archive then found forged](an-expelled-forgery-leaves-a-backup-bare.md)
- [A lone coordinator whose disk alone was put back decided steps again](an-old-disk-is-put-under-a-running-machine.md)
- [The archive copied nothing of a stage behind NAT](archive-cannot-copy-from-nat.md)
- [With a target, the archive copied no result](archive-copies-no-results-with-a-target.md)
- [An archive that was off for long had nothing to export](archive-off-for-long.md)
- [A restarted archive had the stage rolled back past steps that it held](archive-restart-rolls-back.md)
- [A cut alone gave up steps that were committed and saved](away-holders-lose-steps.md)
- [For a backup that was made in a tie, the archive kept the faulty state and deleted the true one](backup-in-a-tie-pins-the-faulty-state.md)
- [`backup` checked the files that it had copied, and not the copy](backup-is-not-read-back.md)
- [After a change of leader, `backup` did not warn that no archive had its steps](backup-is-silent-after-a-restart.md)
- [Just after an upgrade, `backup` succeeded though no archive had its steps](backup-is-silent-after-an-upgrade.md)
- [`backup` gave no warning while a restarted coordinator waited for its peers](backup-is-silent-in-a-roll-call.md)
- [A backup of damaged first weights was passed off as good](backup-of-damaged-first-weights.md)
- [`backup` succeeded with weights that a tie could take back, or that were a liar's](backup-passes-on-one-word.md)
- [`backup` succeeded though no run could go on from it](backup-passes-without-its-weights.md)
- [A backup could have a step that the archive never got, and take the last good one's place](backup-the-archive-cannot-serve.md)
- [A verdict that waited for the other stages committed on no disk, or with a revoked peer](barrier-holds-a-stale-verdict.md)
- [A state whose length was damaged was deleted as half fetched](damaged-state-is-deleted-as-half-fetched.md)
- [A disk from before a restore replaced the restored ledgers](earlier-generation-wins.md)
- [A small stage's steps before its first saved state were not given to the archive](first-steps-are-on-one-disk.md)
- [The first weights were in no backup](first-weights-in-no-backup.md)
- [A late fetch deleted the only copy of the first weights](first-weights-replaced.md)
- [A folder that was put back over itself passed for the original](folder-put-back-in-place-passes.md)
- [`peer`, `archive` and `export` deleted the user's own files](foreign-files-deleted.md)
- [A restore's generation came from the clock alone](generation-from-the-clock.md)
- [In a pause, newcomers that had the members' state could give it to nobody](heirs-give-nobody-the-state.md)
- [`init` overwrote the organiser's weights](init-overwrites-weights.md)
- [A stage that lagged was given no newcomers, and lost its weights with its last peer](lagging-stage-is-starved-and-loses-its-weights.md)
- [With a large state, the last disk that had it was useless](large-state-needs-two-disks.md)
- [With no archive, a stage's last holder left at once and without a word](last-holder-leaves.md)
- [A database could lose its last transactions unnoticed](lost-last-transaction.md)
- [A late archive filled its disk with half a way back, and copied nothing more](mending-fills-the-archive.md)
- [A result that read wrong at the start was removed](misread-result-is-removed.md)
- [After a restore no state was old enough to go on from](no-state-for-a-restore.md)
- [A lone coordinator on an old disk answered, after all its peers had restarted](old-disk-answers.md)
- [One key that never trained replaced the archive's model](one-key-false-state.md)
- [One key's claim had others delete their states, or load its own](one-keys-claim-deletes-states.md)
- [Step 1 of a stage of two did not wait for an archive that the conductor had yet to advise](pair-does-not-wait-for-a-new-conductors-archive.md)
- [A script that paused was moved to another stage, with the only weights of its own](paused-holder-is-moved.md)
- [Holders that were paused, or still reading their disks, lost committed steps](paused-holders-lose-steps.md)
- [A stage without a state went on without its paused trainers, which had the only weights](paused-trainers-without-a-state-are-left-behind.md)
- [A pipeline gave up steps that its disks could make, and a sound stage was offered for a rollback](pipeline-goes-too-far-back.md)
- [A pipeline rolled back to a step that another stage could not reach, and then further](pipeline-rolls-back-twice.md)
- [At etcd's quota, every copy counted as damaged](quota-ruins-every-copy.md)
- [A read that failed for a moment deleted sound states and results](read-error-deletes-states.md)
- [A pipeline rolled back to a state that no disk had synced the way to](replayed-results-are-not-synced.md)
- [A restart before the first save deleted results](restart-before-first-save.md)
- [A restart deleted results that no state contained](restart-prunes-unsaved-results.md)
- [A restarted peer was let go before it had read its newest state](restarted-peer-is-let-go-half-read.md)
- [A peer that had restarted left during a roll call, with the only copy of a state and no warning](restarted-peer-leaves-in-a-roll-call.md)
- [`restore` deleted a ledger that had been moved to `ledger.old`](restore-deletes-ledger-old.md)
- [A tie never ended though the true state was there](revoking-ends-the-run.md)
- [A parting peer left during a roll call, with a state that the archive lacked](roll-call-outlasts-a-parting-peer.md)
- [A stage rolled back to first weights that nobody had](rollback-to-lost-first-weights.md)
- [A second save of a step deleted the state that was vouched for](second-save-deletes-a-vouched-state.md)
- [A lagging stage skipped so far that trainers without a state could not follow](skip-strands-trainers-without-a-state.md)
- [A peer dropped the results that a rollback had just made necessary](stale-advice-outlives-a-rollback.md)
- [On a full disk, the organiser was told to empty the only folder](told-to-empty-the-folder.md)
- [Trying a backup out could take the live run down](trial-restore-harms-the-run.md)
- [A true state that only one peer had was never used, and was rolled back past](true-state-of-one-peer.md)
- [One backup could take another's reservation away](two-backups-at-once.md)
- [An archive that was restarted twice deleted an old backup's results](two-restarts-delete-an-old-backups-steps.md)
- [A stage rolled back by itself, though somebody who was away had the steps](unasked-rollback-forgets-holders.md)
- [A volunteer deleted the results of steps that were given up](undone-results-are-pruned.md)
- [A failed read at the archive deleted the files beside it](unread-state-takes-others.md)
- [A state that had rotted went on counting among the three disks](volunteers-never-scrub.md)
- [The organiser's word for a rollback was used in a later stall](waiver-outlives-its-stall.md)
- [A run that blew up deleted its last sound checkpoint](a-blow-up-deletes-the-last-sound-checkpoint.md)
- [A new edition deleted what the script had written](a-new-edition-deletes-what-the-script-wrote.md)
- [A step with leading zeros was read as octal](a-padded-step-is-read-as-octal.md)
- [A replay through a rotten result cost the live state](a-replay-costs-the-live-state.md)
- [`restore` asked nothing beside a live run, and made a run of three one of one](a-restore-stops-the-live-run.md)
- [A lone coordinator cannot tell that its log has lost its end](a-lone-log-loses-its-end.md)
- [A lone coordinator on an old disk decided committed steps again](lone-old-disk-carries-on.md)
- [One step past a scheduler's end cost the steps before it](a-spent-schedule-costs-the-last-steps.md)
- [The ledger forgot checkpoints while their archive was away](an-archives-absence-costs-its-checkpoints.md)
- [A backup from just before an upgrade lost its weights](backup-before-an-upgrade-stalls.md)
- [One flipped bit in a record cost a backup's weights](damaged-record-costs-a-backups-weights.md)
- [A rewind that had failed was carried out later](failed-rewind-fires-later.md)
- [A `--force` that was left in a variable held at every start](force-holds-at-every-start.md)
- [An archive whose disk filled deleted steps that it had](full-archive-deletes-steps-that-it-had.md)
- [A peer in another stage deleted steps that were given up](given-up-steps-are-deleted-in-another-stage.md)
- [A lone volunteer left while its joiner was still replaying](leaver-does-not-wait-for-a-fetching-joiner.md)
- [A stage's last volunteer left before another was moved there](leaver-goes-before-anybody-is-moved.md)
- [Volunteers left while the archive was reading its folder](leavers-do-not-wait-for-a-reading-archive.md)
- [A restarted archive forgot steps that were in its folder](restarted-archive-forgets-steps-that-it-has.md)
- [Without an archive, a stage's steps went with its few workers](resting-peers-keep-no-copy.md)
- [A volunteer that came back deleted the last weights](returning-volunteer-deletes-the-last-weights.md)
- [A rewind went to a checkpoint that had just been deleted](rewind-to-a-deleted-checkpoint.md)
- [A rewind went to a checkpoint that had rotted](rewind-to-a-rotten-checkpoint.md)
- [One flipped bit had the schedule delete the last sound export](rotten-bit-publishes-an-older-model.md)
- [A run ended without its archive, which was paused for 8 s](run-ends-while-the-archive-is-paused.md)
- [Undoing an edition deleted the step before it](undoing-an-edition-deletes-the-step-before-it.md)
- [A backup of `394f3b0` stalled if it was restored after the upgrade](a-backup-of-394f3b0-stalls-after-the-upgrade.md)
- [A pipeline's step commits on the old word of a dead archive](a-dead-archives-deposit-counts.md)
- [The first coordinator's old disk was believed while it was alone](a-founders-old-disk-is-a-second-bad-one.md)
- [A lagging stage that is down to one peer gets no other, and dies with it](a-lone-lagging-peer-dies-with-its-stage.md)
- [A leaver goes with its last stage's only result before it is asked](a-moved-leaver-goes-before-it-is-asked.md)
- [A pause soon after an edition deleted the step before it](a-pause-deletes-the-step-before-an-edition.md)
- [A restart set aside a checkpoint that was older than the receipts](a-restart-sets-an-aged-checkpoint-aside.md)
- [An archive that returned had everybody delete the step before an edition](a-returning-archive-deletes-the-step-before-an-edition.md)
- [A leaver trusted copies that its heirs had not read back](an-heirs-copy-is-not-read-back.md)
- [A copied folder ended the wait of three stale coordinators](a-copy-ends-the-stale-wait.md)
- [A leaver took the only copy of the checkpoint on which an edition began](a-leaver-takes-an-editions-checkpoint.md)
- [A peer whose trainer was refused left at once, with steps that the archive lacked](a-refused-leaver-takes-the-last-steps.md)
- [A tie deleted a save just as its bytes became the checkpoint](a-tie-deletes-a-checkpoints-copy.md)
- [`--up-to-date` counted a damaged ledger, and receipts were lost](up-to-date-counts-a-damaged-disk.md)
- [A new archive never copied the last backup's weights](a-new-archive-lacks-the-backups-weights.md)
- [Three coordinators waited only 10 s for witnesses if one of them was up a minute ago](three-trust-a-young-disk.md)
- [A stage's last holder left on a dead archive's word, though newcomers were there](a-dead-archives-word-lets-a-leaver-go.md)
- [A paused or stopped run hid every warning about its archives](a-halt-hides-the-archives-warnings.md)
- [`status` had no concern about a new archive that lacked a backup's weights](a-moved-archive-lacks-a-backup.md)

## Fixed: wrong answers

- [A refused edition got in by its own gap](a-refused-edition-gets-in-by-its-own-gap.md)
- [Two branches tied after a second loss](two-branches-tie-after-a-second-loss.md)
- [A late stage's receipts left the history without losses](late-stages-leave-history-without-losses.md)
- [A rewind across a mixture's row brought that row's given-up samples back](a-rewind-across-a-row-repeats-its-samples.md)
- [A changed copy steered the next step's guess](a-changed-copy-steers-the-next-guess.md)
- [A model in doubt was exported and published](a-model-in-doubt-is-exported.md)
- [A probe's made-up gradient counted](a-probes-gradient-counts.md)
- [A wild gradient counted beside one person's machines](a-wild-gradient-counts-beside-one-persons-machines.md)
- [One faulty machine outvoted a person's 23 sound ones](one-machine-outvotes-23.md)
- [The rewind that `status` advised kept faulty steps](the-guards-rewind-keeps-faulty-steps.md)
- [A kernel that ignores padding passed the probe](a-kernel-that-ignores-padding-passes-the-probe.md)
- [A mask's empty row blinded the probe](a-masks-empty-row-blinds-the-probe.md)
- [Under two bits a value, statistics, marks and figures came back as noise](few-bits-spoil-the-extra-values.md)
- [A pipeline dropped a small balancing term](a-pipeline-drops-a-small-balancing-term.md)
- [Going back an edition ended the precedent](going-back-an-edition-ends-the-precedent.md)
- [The probe passed a reversed gradient](the-probe-passes-a-reversed-gradient.md)
- [Quotation marks joined a TSV's rows](quotes-join-a-tsvs-rows.md)
- [`shard` packed a damaged Parquet page, and refused text that was stored as bytes](parquets-checksums-are-not-read.md)
- [`shard` changed a CSV's cells, or refused the file for one byte](a-csvs-cells-are-changed.md)
- [`shard` packed YAML named `.txt`, or any unknown format from a pipe, as prose](yaml-passes-for-prose.md)
- [`invite --persons` took the wrong column, and refused names in other scripts](invites-go-to-the-wrong-column.md)
- [A pipeline's aborted steps used their samples up](aborted-steps-use-up-the-data.md)
- [A rewind brought a mixture's rows and the batch's growth forward, or stopped the run](a-rewind-moves-the-schedules.md)
- [A new batch size moved a data-parallel mixture's rows](a-new-batch-moves-the-mixture.md)
- [A refused edition barred later ones, or reordered a source](a-refused-edition-leaves-a-trace.md)
- [An export lost its rotary base for readers that had loaded the first model rightly](an-export-loses-its-rotary-base.md)
- [A NaN in one microbatch lost a step's held-out ones](a-nan-spoils-the-held-out-microbatches.md)
- [`recover` ran steps under replaced plans](recover-runs-steps-under-replaced-plans.md)
- [`recover` brought a refuted checkpoint back](recover-brings-a-refuted-checkpoint-back.md)
- [An old ledger ordered its old code](an-old-ledger-orders-its-old-code.md)
- [`history` kept a lost model's held-out loss](history-keeps-a-lost-models-held-out-loss.md)
- [After a restart within a step, a residual can take the wrong contribution for its own](a-residual-takes-an-earlier-lifes-serial.md)
- [A rare hidden draw could spoil a repaired microbatch](a-rare-hidden-draw-spoils-a-repair.md)
- [A bent trainer worked if a new leader heard it first](a-new-leaders-first-voter-works.md)
- [A probe left a module's cache half filled](a-probe-leaves-a-cache-half-filled.md)
- [The pause for wrong weights named too late a step](a-pause-names-too-late-a-step.md)
- [Wrong weights counted if the sound replica was late, or had died](a-late-replica-lets-wrong-weights-count.md)
- [Passes that were repeated for another stage's repair were never judged](passes-for-a-repair-are-not-judged.md)
- [A revoked worker's passes counted in the other stages](a-revoked-workers-passes-count.md)
- [A lone replica's gradients count for 400 steps before a second machine checks its weights](a-lone-replicas-gradients-wait-for-no-sketch.md)
- [A lone first step blunts the rule for absurd gradients](a-lone-first-step-blunts-the-absurd-rule.md)
- [Just after the upgrade of a disputed run, `export` trusts a wrong step](an-upgraded-dispute-is-exported.md)
- [The survivor of a disagreement gets a checkpoint, and `export` gives it](a-disputes-survivor-is-exported.md)
- [A lone member with bad memory commits a wrong digest](lone-member-wrong-digest.md)
- [A replica that hands in alone is believed](lone-replica-is-believed.md)
- [A coded block gives a small tensor a large neighbour's error](a-block-straddles-two-tensors.md)
- [A trainer that named no state could ignore a rollback](a-stateless-trainer-ignores-a-rollback.md)
- [A trainer that checks no `result_sum` can read a damaged result](an-unchecked-result-can-be-damaged.md)
- [After a move there and back, values that name no stage counted in the wrong one](a-move-there-and-back-goes-unnoticed.md)
- [`counted` can be wrong after an interrupted call](an-interrupted-hand-in-seems-not-to-count.md)
- [A restart brought back a state that had been given up as wrong](a-restart-brings-a-wrong-save-back.md)
- [In Lightning, a batch whose shape fits two counts could weigh by the wrong one](a-batchs-shape-has-two-counts.md)
- [Two configurations were equal if they differed only in an enum, a set, a type or an object](a-configs-objects-compare-equal.md)
- [A loss can use a weight of no stage unseen](an-unwatched-loss-uses-a-foreign-weight.md)
- [A restart split the replicas of an optimizer whose moments were in no state](unsaved-moments-split-the-replicas.md)
- [A checkpoint from an epoch's end reshuffles a stream that saves torch's generator](an-epochs-checkpoint-reshuffles-a-stream.md)
- [A restart rewound a stream's own generator](a-streams-own-generator-is-rewound.md)
- [A copied block was drawn again as if it were LoRA](a-copied-block-is-redrawn-as-lora.md)
- [An idle peer saved a copy of buffers that was partial, or rounded](a-copy-lacks-what-moved-before-a-restart.md)
- [A copy's vote passed for a second replica's once its peer was gone](a-copys-vote-passes-for-a-second-replica.md)
- [An idle peer saved a fresh sum beside a stale count that was named as a weight](a-count-named-weight-stays-stale.md)
- [A criterion's weights got the sum of their gradients](a-criterions-weights-get-the-sum.md)
- [A head that the loss calls lost its names](a-criterions-weights-have-no-names.md)
- [A lone replica's wrong weights counted though a follower had found them wrong](a-dissent-from-far-behind-is-ignored.md)
- [A joiner that rounded differently gave up checking a lone replica](a-drift-ends-a-recomputation.md)
- [A returner that had drifted gave its true state up for a lone replica's wrong one](a-drifted-returner-copies-the-mishap.md)
- [A rate that a step's hook set was undone while the organiser's factor was not 1](a-factor-undoes-a-hooks-rate.md)
- [A follower evaluates with stale statistics in a pipeline, or in a home-made layer](a-follower-evaluates-with-stale-statistics.md)
- [A trainer that only followed the run evaluated with untrained statistics](a-followers-batch-norm-stays-untrained.md)
- [An idle peer saved the members' sum beside its own stale count](a-fresh-sum-is-saved-with-a-stale-count.md)
- [A Go trainer's values counted in the stage that its peer was moved to](a-go-trainer-cannot-name-its-stage.md)
- [The betas that a hook set were undone](a-hooks-betas-are-undone.md)
- [An idle peer saved a buffer that a hook moves as it was one step before](a-hooks-buffer-is-saved-one-step-behind.md)
- [A dead process's last activation can count twice after a change of leader](a-late-activation-counts-twice.md)
- [A liar could taint the first gradient of a follower with frozen batch norm](a-liar-taints-a-followers-first-gradient.md)
- [A loss computed with a weight of the model that no load reached](a-loss-uses-a-weight-of-no-stage.md)
- [A member that was stuck in another stage let a stranger's state out](a-member-stuck-elsewhere-lets-a-forgery-out.md)
- [A third stage counted microbatches twice after a reboot of the leader and two peers](a-microbatch-counts-twice-after-a-failover.md)
- [A tie was recomputed from one side's own state](a-mishap-ties-for-ever.md)
- [A pause of the honest savers let a forged state through to a joiner](a-pause-lets-a-forgery-through.md)
- [A pause of a lone replica made a returner copy its wrong state](a-pause-makes-a-returner-copy.md)
- [A pause or restart of one honest member put a forged state on offer](a-pause-offers-an-unchecked-state.md)
- [One evaluation made every later step many times the global batch](a-pause-winds-up-the-global-batch.md)
- [An archive that was paused or restarted before its probe counted on a forgery](a-paused-archive-keeps-an-unchecked-state.md)
- [A restarted archive said that it lacked results which it was still reading](a-reading-archive-denies-its-results.md)
- [A result or a state whose file had been replaced was given out unchecked](a-replaced-result-is-given-unchecked.md)
- [A restart could delete the last agreed state](a-restart-deletes-the-last-agreed-state.md)
- [A follower whose peer had restarted never dissented again](a-restarted-follower-is-never-heard.md)
- [A returner whose first weights gave way copied a lone replica's state](a-returner-is-offered-its-own-false-start.md)
- [DiLoCo reset what Prodigy had learnt when local steps were taken again](a-rewind-resets-what-an-optimizer-has-learnt.md)
- [A second run with local steps got the first one's inner settings](a-second-run-gets-the-firsts-inner-settings.md)
- [A second run got the first one's rate and schedule](a-second-run-gets-the-firsts-settings.md)
- [A second Trainer with the same arguments began its stream anew](a-second-trainer-repeats-its-stream.md)
- [A lone replica that computed a step twice outvoted the copy of its first, true state](a-second-word-outvotes-the-first.md)
- [In Lightning, a short batch weighed as much as a full one](a-short-batch-weighs-as-a-full-one.md)
- [A batch that Lightning skipped had weight](a-skipped-batch-has-weight.md)
- [A trainer that slowed down amid a step left a pipeline's stages with different microbatches](a-slowed-trainer-splits-the-stages.md)
- [A spike that split the first step came back through the inner momentum](a-split-step-keeps-the-spike.md)
- [A stage that was two steps ahead of another was archived unchecked](a-stage-ahead-is-archived-unchecked.md)
- [DiLoCo took an inner optimizer's starting point for master weights](a-starting-point-passes-for-master-weights.md)
- [A key that never trained still gave joiners and the archive its own weights](a-stranger-is-first-with-a-state.md)
- [A stranger's forged state was loaded once a sleeping member had lost its seat](a-stranger-outwaits-a-sleeping-member.md)
- [A stranger made its own state the last resort by saying that it was stuck](a-stranger-says-that-it-is-stuck.md)
- [A pause of a tie's survivor gave it its own word back](a-survivors-pause-spares-its-word.md)
- [A Trainer threw away an optimizer that it was given after it was made](a-trainers-own-optimizer-is-thrown-away.md)
- [A state that a tie had taken back was given to end a drift](a-voided-state-ends-a-drift.md)
- [A run that began from an export lost the moments of a weight whose name ends in `settings`](a-weight-called-settings-loses-its-moments.md)
- [Idle peers that sat the last step out gave the export their statistics](absent-idlers-give-their-statistics.md)
- [With adapters, a trained copy of a tied head began with random values](adapters-head-starts-random-if-tied.md)
- [Adapters that were computed from a random base spoilt the organiser's model](adapters-of-another-base.md)
- [Adapters of another scale passed for the run's](adapters-of-another-scale.md)
- [The peer served a call whose trainer had hung up](an-abandoned-call-is-still-served.md)
- [A hand-in that was given up read the next batch's gradient](an-abandoned-hand-in-reads-the-next-batch.md)
- [A pause of the honest savers left a forged state in the archive for good](an-archive-gives-its-comparison-up.md)
- [A held-out microbatch left a layer as its `eval` had made it](an-evaluation-leaves-layers-merged.md)
- [A running statistic that had overflowed was saved, and stayed for ever](an-infinite-statistic-is-saved.md)
- [DiLoCo took an inner rate that the loop had changed](an-inner-rate-set-by-hand-counts.md)
- [A pipeline's export could mix steps, if its folder did not say that it was one](an-old-pipeline-is-exported-apart.md)
- [A late second archive kept its states unchecked](an-open-comparison-hides-the-next.md)
- [What an optimizer kept for no weight was not saved](an-optimizers-own-count-is-not-saved.md)
- [A diverged replica's microbatches counted in the other stages if no leader heard its sketch](an-unheard-replica-taints-a-pipeline.md)
- [An optimizer that did not read its rate ignored the organiser's factor](an-unread-rate-misses-the-factor.md)
- [The archive deleted the results that would have checked a lone replica](archive-drops-the-way-back.md)
- [Results that the archive was not given in time were missing for good](archive-never-mends-the-way-back.md)
- [The archive skipped results that would have checked a lone replica](archive-skips-the-way-back.md)
- [A lone member's result could be committed without its witness](attendants-are-missed.md)
- [Under autocast, a stage computed with random weights after a load](autocast-keeps-weights-from-before-load.md)
- [A backup of a kept folder held another ledger](backup-saves-another-ledger.md)
- [A stage in bfloat16 lost most of many microbatches](bfloat16-stage-loses-microbatches-in-its-sum.md)
- [Weights that a new trainer saved before it called `catch_up` could win a tie](brought-weights-saved-first-win.md)
- [Weights that a trainer brought along could win a tie](brought-weights-win-a-tie.md)
- [The other stages applied the microbatches of a replica whose weights changed amid them, if it died before it checked](changed-replica-dies-unchecked.md)
- [A wrapped model lost an export's optimizer state](compiled-model-loses-an-exports-moments.md)
- [The imaginary part of a complex parameter was never trained](complex-parameters.md)
- [Copies of a lost replica's wrong state outvote one that has recomputed](copies-outvote-a-recomputed-replica.md)
- [Copies of wrong weights outvoted their giver after it had recomputed the true ones](copies-outvote-their-recomputed-giver.md)
- [A copy of the faulty weights won a tie](copy-wins-a-tie.md)
- [`Average.counted` was true for values that are not in the average](counted-is-untrue.md)
- [A cut by hand untied a weight unseen](cut-by-hand-unties-a-weight.md)
- [The other stages applied the microbatches of a diverged replica that died before its hand-in](dead-replica-taints-a-pipeline.md)
- [With local steps, weights that a script loaded were averaged into the run](diloco-takes-loaded-weights.md)
- [The other stages applied a diverged replica's microbatches](diverged-microbatches-count.md)
- [Lost weights without a history were taken on trust after all](doubts-are-forgotten.md)
- [A hook's penalty on a large weight was silently lost](exact-norm-has-no-gradient.md)
- [`export` took an old ledger's word that the run's last state was lost](export-believes-an-old-ledger.md)
- [One flipped bit had `export` leave a stage out](export-drops-a-stage.md)
- [`export` gave a departed replica's wrong weights after a joiner had recomputed the true ones](export-gives-a-departed-replicas-mishap.md)
- [An export had the running statistics of peers that never computed](export-has-untrained-statistics.md)
- [With no coordinator to ask, `export` missed a tie that the archive was off for](export-misses-a-tie.md)
- [`export` gave a lost step's model as the run's](export-of-lost-history.md)
- [With no coordinator to ask, `export` gave a state that a tie had taken back](export-offline-gives-a-voided-state.md)
- [`export` wrote bytes that it had not checked](export-writes-unchecked-bytes.md)
- [In Lightning, a short batch's fields can pass for its samples](fields-pass-for-samples.md)
- [Any buffer switched off the check that the first weights are complete](first-weights-half-taken.md)
- [Beside a lone worker, an idle peer saved stale statistics of a home-made layer](home-made-statistics-are-stale.md)
- [An idle peer's statistics of a home-made layer are taken if no worker has saved that step](idle-peers-own-buffers-are-taken.md)
- [An idle peer's running statistics were taken if no worker had saved that step](idle-peers-statistics-are-taken.md)
- [A change in place amid the microbatches spoilt the later stages' gradients](in-place-change-taints-a-pipeline.md)
- [An inner optimizer's master weights undid DiLoCo's outer step](inner-master-weights-undo-the-outer-step.md)
- [With local steps, the momentum of refused weights reached the run](inner-moments-outlive-refused-weights.md)
- [An interrupt left a gathered gradient half summed](interrupt-spoils-a-gathered-gradient.md)
- [An archive that is started late could not check a lone first volunteer, if the ledger names the first weights](late-archive-lacks-the-first-weights.md)
- [An archive that was started late took a lone first volunteer's state without the results that check it](late-archive-skips-the-way-back.md)
- [A hook that came after the wrapping was missing from replayed steps](late-post-hook-is-not-replayed.md)
- [LayerDrop could skip the start or the end of a stage](layerdrop-skips-a-stages-ends.md)
- [In Lightning, a list of images weighed as much as an image has channels](lightning-counts-channels.md)
- [A refused change came back through the inner momentum](local-steps-let-a-refused-spike-in.md)
- [A returning peer's diverged state was vouched for because another peer had been alone](lone-vouch-for-another-peer.md)
- [After a restore or a forced start, a trainer that named no history went on with lost weights](lost-weights-go-on.md)
- [Master weights of norms put ones in place of the organiser's values](master-weights-of-norms-forget-the-organisers.md)
- [A new leader's microbatches had numbers beyond the step's](microbatch-numbers-jump.md)
- [A diverged state passed for vouched once its sketch's file was missing or unreadable](missing-sketch-vouches.md)
- [Trainers without sketches could switch off the comparison of those with them](mixed-clients-void-sketches.md)
- [Volunteers of two releases paired one microbatch's inputs with another's labels](mixed-releases-pair-wrong-labels.md)
- [After a move, one stage's values counted in another](moved-values-count-in-another-stage.md)
- [An optimizer without a rate ignored the organiser's factor](no-rate-no-factor.md)
- [The archive deleted the results that would have checked a stage's first volunteer](no-way-back-to-the-first-weights.md)
- [A lone coordinator on an old disk dealt the same samples again](old-disk-deals-again.md)
- [A ledger that was known to be old was still listed, and backed up, as if it were current](old-ledger-still-lists.md)
- [With an older torch, a loaded NAdam or ASGD state was rounded](older-torch-rounds-loaded-state.md)
- [With overlap, a gradient on refused weights still counted](overlap-counts-foreign-gradient.md)
- [With overlap, a refused gradient still wrecked the model](overlap-lets-an-absurd-gradient-in.md)
- [A vote was lost if its peer restarted at once](overtaken-vote-is-lost.md)
- [A peer that was back within the step left a pipeline's stages with different microbatches](paused-machine-splits-the-stages.md)
- [A paused trainer left a pipeline's stages with different microbatches](paused-trainer-splits-the-stages.md)
- [Paused trainers were taken for dead, and a wrong model was exported](paused-trainers-let-a-wrong-model-out.md)
- [A microbatch that was computed again could take another path](recomputed-microbatch-takes-another-path.md)
- [A relative input was read in the peer's folder](relative-input-is-another-file.md)
- [A restart made a fetched state a second key's word](restart-makes-a-copy-a-witness.md)
- [After a load, a fused optimizer paired its state with the wrong weights](restart-scrambles-fused-state.md)
- [Idle trainers that were restarted gave the export their statistics](restarted-idlers-give-the-export-their-statistics.md)
- [The other stages applied the microbatches of a diverged replica whose peer restarted amid them](restarted-peer-taints-a-pipeline.md)
- [A result that was damaged after the reply was applied](result-damaged-while-read.md)
- [After a resume, `Trainer` read an iterable dataset from its start again](resume-repeats-iterable-data.md)
- [A revoked key's state stayed the archive's best, and one key could displace all others](revoked-keys-state-stays.md)
- [After a restart of a run that all had left, `export` never got the ledger's word](roll-call-shuts-out-an-export.md)
- [Rprop ignored the organiser's factor, and ASGD applied it a step late](rprop-and-asgd-miss-the-factor.md)
- [A head that transformers saves under another name began at random](saved-names-miss-the-first-weights.md)
- [A second tie made a state good again that the first had taken back](second-tie-restores-a-wrong-state.md)
- [Two gradients in one memory were clipped twice](shared-gradients-are-clipped-twice.md)
- [A skipped update looked like rounding, and the seal missed values that change places](skipped-update-looks-like-rounding.md)
- [Stages that counted their layers from 0 all began as the first](stages-with-one-name-share-first-weights.md)
- [`status` said that an archive had replaced damaged files which it still lacked](status-calls-lost-results-replaced.md)
- [`status` named a step to export that `export` refused](status-promises-an-export-that-fails.md)
- [A peer that had been stuck in one stage let a stranger's state into another](stuck-outlives-a-move.md)
- [The guide's loop for accelerate took a step after the last](the-accelerate-loop-passes-the-last-step.md)
- [In Lightning, a stream that cannot begin again loses 8 samples](the-collators-trial-eats-samples.md)
- [A tiny first hand-in put its sound partner out for good](tiny-first-hand-in.md)
- [A state that became too old to trace was exported though it had been contradicted](too-old-forgets-what-was-contradicted.md)
- [Trained adapters were passed over as PEFT saves them](trained-adapters-are-passed-over.md)
- [Trained adapters were passed over after `add_adapter`](transformers-adapters-are-passed-over.md)
- [In a tie, the sound replica was given the faulty one's state](two-lone-words-in-a-tie.md)
- [A second pause of a lone replica made a returner copy its wrong state](two-pauses-make-a-returner-copy.md)
- [The microbatches of a trainer that showed no sketch counted, though it died before its hand-in](unsketched-microbatches-count.md)
- [After an outage, a ledger that differs could be copied without a vote](unvouched-copy-after-an-outage.md)
- [A sound replica's vote was ignored during a pause](vote-ignored-in-a-pause.md)
- [A sound replica's vote was lost with its leader](vote-lost-with-leader.md)
- [The other stages applied the microbatches of a replica whose weights changed amid them](weights-changed-amid-microbatches-taint-a-pipeline.md)
- [Gradients of zeros had every real one refused as absurd](zero-gradient-refuses-the-real-ones.md)
- [A table that the forward pass changed was wiped again and again, with no error](a-changing-table-is-wiped.md)
- [A death broke the bound on the noise](a-death-breaks-the-noise-bound.md)
- [A failing hub left exports without their stop tokens](a-failing-hub-drops-the-generation-config.md)
- [A peer that died before its upload took its share from one stage only](a-late-death-splits-a-step.md)
- [The schedule published a model that a restore had lost](a-model-that-a-restore-lost-is-published.md)
- [A pause of 4.5 s committed 37 microbatches in one stage, and 17 in the next](a-pause-commits-a-split-step.md)
- [A pause of the volunteers ended the audit](a-pause-of-the-volunteers-ends-the-audit.md)
- [A pause of 6 s committed 2 microbatches of 32](a-pause-shrinks-a-pipelines-batch.md)
- [A pipeline's guess skipped the optimizer's hooks](a-pipelines-guess-has-no-hooks.md)
- [One quick key committed alone, if the others computed for longer than the deadline](a-quick-key-shuts-the-others-out.md)
- [A receipt's loss left out a member that had restarted](a-receipts-loss-omits-a-member.md)
- [A restarted script read its iterable dataset from the start](a-restart-repeats-a-stream.md)
- [A resume repeated every sample since its checkpoint](a-resume-trains-a-stream-twice.md)
- [With overlap, a rewind kept the spike in DiLoCo's inner optimizer](a-rewind-keeps-dilocos-inner-state.md)
- [A ring's stages counted 48, 47 and 46 microbatches, and passed for equal](a-rings-split-passes-for-equal.md)
- [A second archive exported what the first had contradicted](a-second-archive-exports-what-the-first-contradicts.md)
- [A server could replace the shards along with their index](a-server-replaces-unpinned-data.md)
- [Publishing again sent every volunteer to the start of its stream](an-edition-repeats-a-stream.md)
- [A restart between two steps let the next commit split](an-idle-peers-restart-excuses-a-split.md)
- [One flipped bit in an owner's memory committed](an-owners-flipped-bit-commits.md)
- [Autocast reached a stage's backward pass](autocast-reaches-a-stages-backward-pass.md)
- [A mixture of experts lost its balancing loss](balancing-loss-is-dropped.md)
- [Another model of the same shapes was accepted in mid-run](changed-model-is-accepted.md)
- [Every codec rounded a bias under an attention mask](codecs-round-a-masked-bias.md)
- [`evaluate` took pretrained weights for the first model of a run without them](evaluate-ignores-pretrained-false.md)
- [After an objection, an export had the same error](export-after-an-objection-is-wrong-too.md)
- [An export with a nested config loaded in bfloat16](export-keeps-bfloat16-in-text-config.md)
- [An export lacked its tensors under the class that its config named](export-loads-random-under-its-own-class.md)
- [`export --step` gave a lost step for the run's own](export-of-a-step-gives-its-lost-twin.md)
- [`export` succeeded with another model than the one asked for](export-succeeds-with-another-model.md)
- [A faulty archive's weights became the model](faulty-archives-weights-become-the-model.md)
- [A float32 export claimed to be FP8](fp8-config-is-carried-into-the-export.md)
- [Full disks let one member of eight commit alone](full-disks-let-one-of-eight-commit.md)
- [The schedule published a model that the run had given up](given-up-model-is-published.md)
- [After an abort, each peer gathered the whole global batch](global-batch-after-an-abort.md)
- [The guard cut a heavy newcomer's weight](guard-changes-an-honest-average.md)
- [The guard kept cutting a large honest batch](guard-keeps-cutting-a-large-honest-batch.md)
- [The guard suspended a volunteer with other data](guard-suspends-an-honest-shard.md)
- [`init` rounded float32 first weights to 16 bits](init-rounds-the-first-weights.md)
- [After a rewind, Lightning ended by its own checkpoint's count](lightning-ends-by-its-checkpoint-after-a-rewind.md)
- [A LightningModule's own clipping and scheduling had no effect](lightning-ignores-a-modules-clipping-and-scheduling.md)
- [Lightning's short accumulation was handed in at a fraction of its size](lightning-shrinks-an-epochs-last-step.md)
- [DiLoCo moved parameters that no local step had used](local-steps-move-an-unused-parameter.md)
- [A long document got other tokens than its tokenizer gives](long-document-gets-other-tokens.md)
- [A microbatch with many labels counted in the last stage only](long-microbatch-counts-in-one-stage.md)
- [`lost_microbatches` omitted those that a trainer had given up](lost-microbatches-is-false.md)
- [A model that sees ahead was trained as a causal one](model-that-sees-ahead-is-trained.md)
- [New data began amid an epoch](new-data-begins-in-mid-epoch.md)
- [The groups' means broke the bound on the noise](noise-bound-with-several-groups.md)
- [Old weights were exported with a newer config, even a refused one](older-export-gets-a-newer-config.md)
- [An edition with more local steps ended the run early](other-local-steps-end-the-run-early.md)
- [Data of another tokenizer was trained on in mid-run](other-tokenizers-data-is-trained-on.md)
- [Overlap's guess skipped the optimizer's hooks](overlap-guesses-without-the-hooks.md)
- [With overlap, a long round multiplied the global batch](overlap-multiplies-the-global-batch.md)
- [Replicas in doubt trained on](replicas-in-doubt-train-on.md)
- [The schedule overlooked a rewind of any stage but the first](rewind-of-one-stage-publishes-the-given-up-model.md)
- [An export did not wait for the audit](run-ends-before-the-archive-has-audited.md)
- [`shard` packed JSON lines as prose](shard-trains-on-raw-json.md)
- [Two trainers of a machine resumed from one place](two-gpus-resume-from-one-checkpoint.md)
- [A head was thrown away if the config said that it was tied](untied-head-is-thrown-away.md)
- [An upgrade accused sound volunteers](upgrade-with-a-script-accuses-volunteers.md)
- [Biases and norms of two dimensions decayed](wide-biases-and-norms-decay.md)
- [A digest that changes while its only holder waits is committed](a-changed-digest-commits.md)
- [The schedule published an export that was damaged while it waited](a-damaged-export-is-published.md)
- [A replica in doubt hands in without its replay](a-doubted-state-slips-past-its-replay.md)
- [An optimizer that stops reading its rate misses the organiser's factor](a-hidden-rate-misses-the-factor.md)
- [An archive that started late trusted the checkpoint that it found](a-late-archive-audits-nothing-earlier.md)
- [A recipe that a restore has lost trains the model](a-recipe-that-a-restore-lost-trains-the-model.md)
- [A refused script took the next published edition](a-refused-script-takes-the-next-edition.md)
- [A global batch of 32 committed steps of one sample](a-replay-shrinks-the-global-batch.md)
- [An export that was tried again kept the first try's configuration](a-retried-export-keeps-another-config.md)
- [After a rewind, a replica loads its own wrong save in place of the checkpoint](a-rewind-loads-a-wrong-save.md)
- [A flipped bit in a configuration was exported](a-rotten-config-is-exported.md)
- [A second `fit` of one Lightning trainer begins its stream anew](a-second-fit-repeats-a-stream.md)
- [An archive's recurring error that no sketch showed was unseen](an-archives-unsketched-error-is-unseen.md)
- [After an upgrade or a restore, an export had another edition's configuration](an-export-gets-another-editions-files.md)
- [An upgraded run took another model and tokenizer](an-upgraded-run-takes-another-model.md)
- [Switching between one trainer and several restarts the streams](another-count-of-trainers-restarts-the-streams.md)
- [Master weights outside an optimizer's state undo DiLoCo's outer step](hidden-master-weights-undo-the-outer-step.md)
- [Lightning trains the samples of a standing hand-in again](lightning-repeats-a-standing-hand-ins-samples.md)
- [A resumed Lightning run skips the rest of a stream that has a length](lightning-skips-the-rest-of-a-sized-stream.md)
- [Several trainers on a machine multiplied the first global batch](several-gpus-multiply-the-global-batch.md)
- [With several loaders, Lightning reads its streams anew after a restart](several-loaders-repeat-their-streams.md)
- [The organiser's factor does not reach DiLoCo's local steps](the-factor-misses-dilocos-scheduler.md)
- [The schedule published a model that stopped short of an ended run's last step](the-schedule-stops-short-of-the-last-step.md)
- [Lightning resumed an epoch with the last one's order or loader](a-resumed-epoch-has-the-last-ones-data.md)
- [At a run's end, one key could dispute every sound save in turn, and write the last checkpoint](a-forger-outlasts-the-leavers.md)
- [A halt settled a state that another member had disputed](a-halt-settles-a-disputed-state.md)
- [A late save passed for a lone member's second computation](a-late-save-passes-for-a-second-computation.md)
- [One key was believed alone, though a member that had been moved had saved the step](a-moved-members-save-was-ignored.md)
- [A step's samples were trained twice after a restart between its upload and its commit](a-restarted-peer-forgets-its-streams-hand-in.md)
- [A restart gave a shuffled stream another order](a-resume-reshuffles-a-seeded-stream.md)
- [With overlap and a hook, a saved state could have the guess in it](a-save-has-a-guess-in-it.md)
- [One start without its script pardoned the audit that an archive had missed](a-start-without-the-script-pardons-a-missed-audit.md)
- [Lightning repeated a stream that reads on through short epochs](a-stream-that-reads-on-is-repeated.md)
- [A trainer that named no stage had its values counted in another](a-trainer-that-names-no-stage-is-believed.md)
- [Others' weights of 0 let a quick key, or an absurd gradient, commit alone](a-weight-of-zero-frees-a-quick-key.md)
- [An attacker widens the limits that it is held to](an-attacker-widens-the-guards-limits.md)
- [An export's running statistics were one machine's](an-exports-statistics-are-one-machines.md)
- [An honest joiner with very different data can be suspended](an-honest-joiner-can-be-suspended.md)
- [A step of the old code committed after an edition had begun](an-old-step-commits-after-an-edition-began.md)
- [The only holder of a result commits a wrong digest](an-only-holders-wrong-digest-commits.md)
- [An upgraded archive's old `model-files` reach other editions' exports](an-upgraded-archives-old-files-reach-exports.md)
- [An upgraded run took an edition that added a key to the model's configuration](an-upgraded-run-takes-an-added-key.md)
- [Lightning skipped the start of a new dataset](new-data-resumes-at-the-old-datas-place.md)
- [Under a padding-free collator, another batch size repeated most of a stream](padding-free-stream-repeats.md)
- [Steps in which one peer has all the microbatches make its slip usual](steps-alone-make-a-slip-usual.md)
- [`--trust-step` for one missed audit covered a later one](trust-step-covers-a-later-gap.md)
- [An upgrade reordered a pipeline's later data](upgrade-reorders-a-pipelines-data.md)
- [Around a run's first step, values that name no stage could count in another](a-first-move-goes-unnoticed.md)
- [An epoch that ended amid an accumulation shrank Lightning's next step](an-epoch-that-ends-early-shrinks-lightnings-next-step.md)
- [Dropout on a CPU reshuffled a resumed stream's shard](dropout-reshuffles-a-resumed-stream.md)
- [With persistent workers, a restart reshuffled a stream](persistent-workers-reshuffle-a-resumed-stream.md)
- [A short pause of the sound peers lets a refused one commit alone](a-blip-lets-the-refused-commit-alone.md)
- [A seed that a hook had set did not reach the stream](a-hooks-seed-misses-the-stream.md)
- [A loader was taken for restored, though Lightning had not given it its state](a-loader-is-not-given-its-state.md)
- [A restarted trainer that owed a replay went on from its own checkpoint of the state in doubt](a-new-trainer-skips-the-replay.md)
- [A refused peer that has been alone counts beside the sound majority](a-refused-peer-left-alone-blunts-the-rule.md)
- [A lone member's checkpoint was exported after a newcomer had computed another state](a-refuted-checkpoint-is-exported.md)
- [A restart between two epochs replayed a random stream](a-restart-between-epochs-replays-a-random-stream.md)
- [A stage got its neighbour's dict in another order](a-stages-dict-arrives-in-another-order.md)
- [With several trainers, a coded result did not reach `output`](a-teams-output-keeps-its-input.md)
- [With several trainers, `finished` counted lost microbatches](a-teams-tally-counts-lost-microbatches.md)
- [A lone member's wrong file was written amid its tie with the archive](a-tie-spares-a-lone-members-file.md)
- [In a stage of two, an absurd gradient commits beside a NaN](an-absurd-one-of-two-commits.md)
- [After an upgrade, a run's samples began again if a second dataset drew first](an-upgrade-deals-samples-again.md)
- [Another trainer's sampler was replaced without a word](another-trainers-sampler-is-replaced.md)
- [Lightning read a stream before its random numbers were set](lightning-reads-before-the-epoch-is-opened.md)
- [Two archives with one `--export-to` spoilt each other's exports](two-archives-share-a-folder-of-exports.md)
- [Unequal activations and constants passed for equal](unequal-activations-pass-for-equal.md)
- [After the others' weights of 0 in step 1, a quick key commits alone](weightless-founders-free-a-quick-key.md)
- [An absurd gradient commits beside gradients of zeros](zeros-let-an-absurd-gradient-in.md)
- [Under Lightning, a stream's state saved the model's generator](a-streams-state-saves-the-models-generator.md)
- [A flipped sign in a pipeline counted until it was revoked](a-pipelines-flipped-sign-counts.md)

## Fixed: security

- [A hand-in's padded list of cells reached schedules and receipts](a-padded-list-of-cells-reaches-the-receipt.md)
- [An old disk revived a withdrawn invite](an-old-disk-revives-a-withdrawn-invite.md)
- [The public page showed addresses within names](the-public-page-shows-addresses-within-names.md)
- [`recover` and `--force` revived a spent invite](recover-revives-a-spent-invite.md)
- [A backup can sign code for every volunteer](a-backup-can-sign-code.md)
- [A restore gives an invite its uses back, and forgets bans for a while](a-restore-gives-an-invite-its-uses-back.md)
- [Any member could be first with published code's settings](a-member-gives-an-editions-settings.md)
- [One neighbour in a pipeline could have honest peers suspended](a-neighbour-frames-a-sender.md)
- [One key's claim made an archive say that it cannot write](a-claim-makes-an-archive-doubt-its-disk.md)
- [One member's claim of a size set what the others kept](a-claimed-size-sets-what-others-keep.md)
- [A giver that dripped its state was passed over, and forgiven in the next instant](a-dripping-giver-is-forgiven-at-once.md)
- [One key could hold a pipeline's step for hours](a-dripping-liar-holds-a-step.md)
- [A liar that was a step's only member could stop its stage with an average of NaN](a-lone-liar-stores-nans.md)
- [A member of a small stage that never saves its state fills the others' disks](a-member-that-never-saves-fills-the-disks.md)
- [A saver that answered no probe kept joiners out](a-mute-saver-keeps-joiners-out.md)
- [A joiner waits for a mute saver if the only other one differs from its file](a-mute-saver-leaves-a-dispute-open.md)
- [A key that took its lie back aborted every step](a-retracted-lie-escapes-probation.md)
- [A state's header took gigabytes of a joiner's or the archive's memory](a-states-header-takes-memory.md)
- [One member could keep all joiners, and the archive, from a stage's state](a-withheld-state-keeps-joiners-out.md)
- [A small activation made a trainer allocate any amount of memory](activation-bomb.md)
- [An attention bias hid wild activations](a-bias-hides-wild-activations.md)
- [An archive that is away while it fetches or compares a state can keep it unchecked](an-absent-archive-keeps-a-state-unchecked.md)
- [One key's hand-in before any microbatch had the conductor replaced](an-early-hand-in-ends-terms.md)
- [A first update without gradients set the sketches' tolerance for good](an-empty-first-update-sets-the-tolerance.md)
- [An owner's false means were committed in chunks that it was given within the round](moved-chunks-are-not-checked.md)
- [A hostile owner could have honest members dropped as disputers](an-owner-frames-a-disputer.md)
- [An owner that reports no progress stops a stage of three](an-owner-of-three-stops-a-stage-unnamed.md)
- [A peer's budgets for others added up to more than its memory](budgets-add-up.md)
- [One key that kept leaving and coming back made a plan each time](comings-make-plans.md)
- [A witness that died or lied left a pipeline's step to its slowest peer](debts-starve-an-honest-peer.md)
- [One key, even a revoked one, took gigabytes of a coordinator's memory](decode-bomb.md)
- [One key could abort every step of a pipeline with a false sketch](false-sketch-aborts-every-step.md)
- [The first key could claim a stage's recipe for good](first-key-claims-recipe.md)
- [With `init --weights`, all but the weights of the first state rested on one seat's word](first-optimizer-state-is-believed.md)
- [The first trainer picked the values of new adapters](first-trainer-picks-the-adapters.md)
- [With `init --weights`, the first seat could start a run from any weights](first-weights-are-not-the-organisers.md)
- [Any key could replace a stage's first weights, and fix them for good](first-weights-hijack.md)
- [A stage's first trainer could still choose what the organiser had given](first-weights-slip-past-their-check.md)
- [One lying member can give joiners and the export other weights](lying-member-feeds-joiners.md)
- [An average of NaN could be committed and given to trainers](max-norm-lone-member.md)
- [A norm that was NaN or negative reached the schedules](nan-norm-in-schedules.md)
- [One member could make the coordinators store 1 MB with each call](offers-fill-the-ledger.md)
- [One more byte made a state that passed its comparison, and that no trainer could load](one-byte-makes-a-state-unloadable.md)
- [One key's sketches could stop a stage, even after it was revoked](one-sketch-stops-a-stage.md)
- [One key's vote could split the sound replicas into two camps](one-vote-splits-a-camp.md)
- [A key that sits out its probation can spoil one step in three of a pipeline](probation-is-sat-out.md)
- [One key could keep a stage's savers reading their states](probes-keep-savers-reading.md)
- [A restore forgot revocations, and revived withdrawn invites](restore-forgets-bans.md)
- [After a restore, a running peer could miss a revocation](revocation-missed-after-restore.md)
- [A revoked key went on reading the organiser's weights, and kept its stage from beginning](revoked-reads-weights.md)
- [A key could take a second name, and have another volunteer revoked in its place](second-name.md)
- [A stranger's certificates took gigabytes of a coordinator or a peer](stranger-certificate-bomb.md)
- [One key could fill a coordinator's memory with answers that it never read](unread-answers.md)
- [A save without a sketch passed for vouched](unsketched-save-poisons-archive.md)
- [A clone in an ignored folder escaped the project's rules](a-clone-in-an-ignored-folder-escapes-gitignore.md)
- [A token in a left-out file travelled in the lock](a-left-out-files-token-travels-in-the-lock.md)
- [A used folder ignored a personal invite](a-personal-invite-is-ignored.md)
- [A name with a trailing space had the wrong volunteer banned](a-trailing-space-bans-the-wrong-volunteer.md)
- [An unquoted `--exclude` published its second folder](an-unquoted-exclude-publishes-the-second-folder.md)
- [`SWARMWEAVE_DRY_RUN` published for real](dry-run-variable-is-ignored.md)
- [Invites and tokens showed in `ps` for the whole run](invites-and-tokens-show-in-ps.md)
- [An allow-list above the published folder kept nothing out](publish-drops-an-allow-list.md)
- [`--dry-run` at the end of the command published for real](publish-dry-run-at-the-end-publishes.md)
- [An `--exclude` could match nothing, with no word](publish-exclude-matches-nothing.md)
- [`publish` read some ignore patterns otherwise than git](publish-misreads-ignore-patterns.md)
- [`publish` missed secrets of the kinds that it names](publish-misses-promised-secrets.md)
- [A `run.tar.gz` gave every volunteer the run's key](publish-sends-a-packed-run-folder.md)
- [`publish` missed the `info/exclude` of a worktree or an inner clone](publish-skips-a-worktrees-exclude-file.md)
- [`publish` sent what git's global ignore file names](publish-skips-the-global-ignore-file.md)
- [A URL's password with an unusual character was published](url-passwords-are-still-published.md)
- [`publish` let out a private key that the shell had split into words](publish-misses-a-split-key.md)
- [After a restore, a withdrawn invite got in before the peers that knew of it](a-withdrawn-invite-outruns-its-ban.md)
- [Any user of a coordinator's machine could read the page](other-users-read-the-page.md)

## Fixed: crashes

- [A doomed step crashes its leader](a-doomed-step-crashes-its-leader.md)
- [A slow schedule stopped the fastest trainer](a-slow-schedule-stops-the-fastest-trainer.md)
- [With several optimizers, two schedules crashed](several-optimizers-lack-two-schedules.md)
- [A model that follows the step had its trainers outvoted](a-model-that-follows-the-step-is-outvoted.md)
- [Padding had an honest kernel outvoted](padding-outvotes-an-honest-kernel.md)
- [A data-parallel mixture's 33rd source ended every trainer](a-33rd-source-ends-the-trainers.md)
- [A run from another optimizer's export ended every trainer](another-optimizers-export-ends-the-trainers.md)
- [`recover` could exhaust a coordinator's memory](recover-may-exhaust-a-coordinators-memory.md)
- [In the sandbox, a trainer that answered late lost its reply](a-late-answer-loses-its-reply-in-the-sandbox.md)
- [A hand-in on first weights could crash a peer that had no seat](a-seatless-hand-in-crashes-its-peer.md)
- [An RWKV was cut, and crashed in its first microbatch](a-cut-rwkv-crashes.md)
- [In Lightning, a list of images was declined for its channels](a-detection-batch-is-refused.md)
- [An idle peer saved the mean of an index that is kept as a float](a-float-pointer-is-averaged.md)
- [A coordinator whose disk had been full stayed down](a-full-disk-ends-a-coordinator.md)
- [A coordinator whose disk was full died of a raw panic](a-full-disk-panics-a-coordinator.md)
- [An idle peer saved the members' mean of a pointer](a-mean-of-pointers-is-saved.md)
- [A save in the background broke a script's capture of a CUDA graph](a-save-breaks-a-graphs-capture.md)
- [A damaged coordinator that was slow to stop ended its process](a-slow-stop-passes-for-a-stuck-one.md)
- [A sound loss was refused by the watch for weights of no stage](a-watched-loss-is-refused.md)
- [`init` took a `--values` that cannot work, and an absurd `--cores` crashed a peer](absurd-sizes.md)
- [With accelerate on a GPU, the optimizer's state stayed on the CPU](accelerate-leaves-state-on-cpu.md)
- [An interrupted local step was taken for a change by hand](an-interrupted-local-step-looks-changed.md)
- [A state's claimed size took gigabytes of memory](claimed-size.md)
- [With local steps, one NaN or one repeated step spoilt a peer for good](diloco-never-recovers.md)
- [Two examples died at once](drift-and-overhead-examples-crash.md)
- [The organiser's weights took an optimizer's first state away](first-weights-wipe-the-optimizers-state.md)
- [One report crashed the coordinator of a large stage](large-stage-nil-receipt.md)
- [One frame from a member crashed its neighbours in a pipeline](neighbour-crashes-a-station.md)
- [Buffers that resize, begin as NaN or are sparse crashed a trainer](odd-buffers-crash-a-trainer.md)
- [`Unavailable` escaped when a trainer checked its recipe](outage-crashes-trainer.md)
- [A follower that was paused during etcd's copy made the leader's file grow](paused-follower-fills-the-leader.md)
- [An optimizer's random first state was lost with the organiser's weights](random-optimizer-state-is-lost.md)
- [Reading `steps` from another thread loaded weights amid an update](reading-the-steps-loads-weights.md)
- [Recovery needed four times the ledger in memory](recovery-needs-4x-memory.md)
- [Any key could fill a peer's memory with frames to be relayed](relay-flood.md)
- [A trainer that slept for a few steps died of `FileNotFoundError`](sleeping-trainer-crashes.md)
- [The trainer lost its peer's socket in a deep folder, or after a `chdir`](socket-path.md)
- [A stage that was cast after the cut crashed in its first pass](stage-cast-after-cut.md)
- [A weight that was a tensor crashed a trainer with a global batch](tensor-weight-crashes-a-global-batch.md)
- [VeRA adapters crashed after a cut](vera-crashes-after-a-cut.md)
- [A pause of the run counted toward the timeout of `wait_for`](wait-for-counts-a-pause.md)
- [A stop amid a `Trainer`'s save ended the volunteer for good](a-half-saved-checkpoint-ends-a-volunteer.md)
- [A view of one value, or a conjugate one, crashed a stage](a-microbatch-of-one-crashes-a-stage.md)
- [An edition with a new `global_batch` stalled the run](a-new-global-batch-stops-the-run.md)
- [A float that was only passed on crashed the stage that used it](a-passed-on-float-crashes-a-stage.md)
- [An upgrade of the system's Python ended a volunteer for good](an-upgraded-python-ends-a-volunteer.md)
- [`DiLoCo` had no `run_weights`](diloco-has-no-run-weights.md)
- [`set --edition 0` ended every volunteer](edition-0-ends-every-volunteer.md)
- [A rate limit ended the trainer](rate-limit-ends-the-trainer.md)
- [`shard` into a volume or a link threw its work away](shard-throws-its-work-away.md)
- [A model that FSDP had sharded ended in a raw error of torch's](sharded-model.md)
- [A SOCKS proxy crashed the trainer](socks-proxy-crashes-the-trainer.md)
- [A buffer that changes its shape crashes the trainer](a-growing-buffer-crashes-a-trainer.md)
- [Another codec stops the ready trainer's pipeline](another-codec-stops-a-pipeline.md)
- [`backup` always failed with coordinators on three continents](backup-fails-between-continents.md)
- [Lightning could not save a checkpoint after `validate`](a-save-after-a-validation-crashes.md)

## Fixed: hangs

- [A large batch silenced the workers](a-large-batch-silences-the-workers.md)
- [After a hiccup, a fast worker idled beside slow ones](a-hiccup-idles-the-fast-worker.md)
- [A trainer that froze amid microbatches was never started again](a-frozen-trainers-timer-never-starts.md)
- [A stage whose trainers all hang holds a step up](a-stage-of-hung-trainers-holds-a-step-up.md)
- [A lone coordinator whose syncs took 2 s committed nothing](a-slow-ledger-disk-commits-nothing.md)
- [A leader whose first tick took over 12 s restarted for ever](a-slow-leader-restarts-for-ever.md)
- [With overlap, a frozen trainer held a step for a whole deadline](a-frozen-trainer-stalls-a-repair.md)
- [A raised protocol turned away the only machines with the weights](a-raised-protocol-turns-the-holders-away.md)
- [An upgraded stage broke its older neighbour](an-upgraded-stage-breaks-its-older-neighbour.md)
- [A leaver's answer stopped a model that follows the step](a-leavers-answer-stops-a-model-that-follows-the-step.md)
- [The wait for a second computer had three holes](the-wait-for-a-second-has-three-holes.md)
- [A backup's last pin made `recover` demand `--force`](a-backups-last-pin-makes-recover-demand-force.md)
- [A run stands beside peers that could help](a-stage-without-trainers-stops-the-run.md)
- [A peer without a trainer holds up checkpoints and halts](a-peer-without-a-trainer-holds-up-checkpoints.md)
- [One newcomer leaves the last step unchecked](a-newcomer-leaves-the-last-step-unchecked.md)
- [A trainer that waited for a vote never heard of a stop](a-waiting-trainer-hears-nothing.md)
- [One person's machines never began an edition](one-persons-machines-never-begin-an-edition.md)
- [A newer trainer hung on an older coordinator](a-newer-trainer-hangs-on-an-older-coordinator.md)
- [A second person's tiny gradient aborted every step](a-tiny-gradient-of-a-second-person-aborts-every-step.md)
- [A server that trickled held a trainer for good](a-slow-server-holds-a-trainer.md)
- [Muon took 13 s a layer on a processor without AVX-512](muon-crawls-without-avx-512.md)
- [Older coordinators took the majority, and exited](older-coordinators-take-the-majority-and-exit.md)
- [A hung script is never restarted](a-hung-script-is-never-restarted.md)
- [An edition waits for a stage of one, though other stages have peers to spare](no-peer-moves-to-a-stage-of-one-at-a-halt.md)
- [A trainer that waited for a step's result slept through a new edition](a-wait-for-a-result-outlasts-an-edition.md)
- [A peer that was stopped stayed for as long as any key asked for one chunk](asking-keeps-a-leaver-for-ever.md)
- [Trainers that share a busy machine starve each other](spinning-threads-starve-trainers.md)
- [A rewind did nothing until a volunteer came](a-rewind-waits-for-a-volunteer.md)
- [One early hand-in aborts every step, if the others compute for longer than the deadline](an-empty-hand-in-aborts-every-step.md)
- [Muon with AdamW beside it left a run that no script could go on with](muon-beside-adamw-spoils-the-run.md)
- [SOAP and Shampoo stalled a run of unlike processors](soap-stalls-on-unlike-processors.md)
- [A trainer that has woken from a long hang makes a step wait ten deadlines](a-second-hang-is-waited-for-longer.md)
- [A moved peer sits out more steps than it did](a-moved-peer-sits-out-more-steps.md)
- [Old results fill a small disk in a run without a state](results-fill-a-small-disk-without-a-state.md)
- [An archive's own mishap can pause the run](an-archives-mishap-pauses-the-run.md)
- [Three seeds with states failed](three-seeds-with-states-fail.md)
- [A joiner beside a lone member replays all its unsettled steps](a-joiner-replays-a-lone-members-steps.md)
- [With a bound, one slow link or full disk stopped a stage of two](a-bound-stops-a-stage-of-two.md)
- [A crowd that joined after the first plan was never placed, and stopped every leader](a-crowd-is-never-placed.md)
- [A stage whose peers have all died got no others for 30 s](a-dead-stage-waits-for-its-seats.md)
- [A key that lists the right state and gives wrong chunks keeps joiners and the archive out](a-false-co-holder-keeps-joiners-out.md)
- [A GPU's fused AdamW and a plain one tied for good, with a beta near 1](a-fused-kernel-ties-sound-replicas.md)
- [A lagging stage of one took its guest for a second peer](a-guest-is-taken-for-a-peer-that-stays.md)
- [A follower whose disk hung was shown as standing by](a-hung-follower-stands-by.md)
- [A joiner on a trickle stays out, although the deadline that it was told is set](a-joiner-on-a-trickle-misses-its-told-deadline.md)
- [With a bound, a stage of two aborts every step while one trainer is always late](a-late-trainer-stops-a-bounded-pair.md)
- [In a pipeline, a trainer with the right recipe got the refusal of the one before it](a-refusal-outlasts-a-pipelines-trainer.md)
- [A joiner asked only a step's dead members for its result, and never got in](a-replay-asks-only-the-dead.md)
- [After a pause, the archive waited twice as long before it took the last state](a-rest-passes-for-a-step.md)
- [An archive that is killed while it compares its first state sets the last copy aside](a-restarted-archive-sets-the-last-copy-aside.md)
- [After a long rollback, no newcomer was given the stage's state](a-rollback-goes-to-a-state-that-nobody-is-given.md)
- [A rollback in a pause leaves the other stages halted for good](a-rollback-in-a-pause-halts-the-other-stages.md)
- [A slow joiner never got in if the state was smaller than a result](a-small-state-keeps-a-slow-joiner-out.md)
- [With large states, one faulty replica could stall four sound ones](a-tie-strands-the-copies.md)
- [A trial of a backup that can reach the live run passed for a real restore](a-trial-passes-for-a-restore.md)
- [A late peer that disputed a lone member's result aborted every step](a-witness-disputes-every-result.md)
- [A stage whose first steps all aborted gave a newcomer no state](aborted-first-steps-hide-the-first-weights.md)
- [A copy that its trainer had left behind tied two sound replicas for good](an-abandoned-copy-ties-for-ever.md)
- [A state that only peers who have not lately trained have can be held back](an-heirs-state-is-held-back.md)
- [A replica that its copies had outvoted loaded its wrong state again in every step](an-outvoted-word-is-loaded-for-ever.md)
- [An owner that garbled everybody's results aborted every step](an-owner-that-garbles-for-all-stops-its-stage.md)
- [An upgraded trainer was refused by a run with batch norm](an-upgrade-strands-a-batch-norm-run.md)
- [An upgraded trainer was refused by a run with an enum in its configuration](an-upgrade-strands-a-run-with-enums.md)
- [A trainer that asked again promptly never got its result](ask-again-never-dials.md)
- [The backup of a coordinator that had stopped just after copying the ledger never ended](backup-of-a-fresh-copy-hangs.md)
- [With clipping, sound replicas were refused or tied](clipping-splits-cpu-from-gpu.md)
- [TF32 reached into updates and sketches](coarse-products-reach-an-update.md)
- [A database that was ahead of its log passed for damage](database-ahead-of-its-log.md)
- [A dead trainer's step kept a stalled stage from rolling back](dead-trainer-blocks-rollback.md)
- [With a few hundred trainers, nobody was dealt samples](deals-collapse.md)
- [A peer gave the path of a state that had been deleted](deleted-state-is-named.md)
- [A pipeline waited for ever for a stage without peers, though it had a peer for it](empty-stage-beside-an-idle-trainer.md)
- [A stage that has lost its peers waits for a peer of a stage that is far behind](empty-stage-waits-for-a-laggard.md)
- [The first weights left with their maker before the first step, and the run could not begin](first-weights-leave-with-their-maker.md)
- [A stage whose trainers were gone before the first step held the run up for ever](a-stage-without-trainers-holds-the-first-step.md)
- [An honest trainer was called a forger of weights in float64](float64-file-is-called-forged.md)
- [A trainer that was out of memory stayed, and lost every microbatch](full-stage-loses-every-microbatch.md)
- [A guest could keep a round with a bound on norms open for ever](guest-norms-hang.md)
- [One key's hellos stalled the conductor](hello-paths-stall.md)
- [One disk that hung aborted every step of a small stage](hung-sync-aborts-every-step.md)
- [One hung trainer of three filled the others' disks](hung-trainer-fills-disks.md)
- [A pipeline waited for ever on hung trainers, and said that it was healthy](hung-trainer-stalls-pipeline.md)
- [A trainer that hung in a task held the pipeline for an hour, or for ever](hung-trainer-stretches-patience.md)
- [Placement left a stage empty because it had idled the spare peers](idling-leaves-a-stage-empty.md)
- [After a change of leader, one party to a tie was not told to recompute](inherited-party-is-not-told.md)
- [Trainers that were slow to hand in after their microbatches lost their deadline](late-hand-ins-lose-their-deadline.md)
- [A leader whose records differed put both sound followers in quarantine](leader-outvotes-sound-copies.md)
- [A round had no clock until a member handed in](left-out-hand-in-waits.md)
- [Light results kept the room that a state just lacked](light-results-leave-no-room-for-a-state.md)
- [A coordinator hung up on an honest peer with many questions](many-questions-hang-up.md)
- [If no coordinator had the first weights, `catch_up` hung for ever](missing-weights-hang-silently.md)
- [A pipeline hung when its only holder of a state returned behind NAT](nat-holder-without-a-seat.md)
- [A lone member's new states kept its joiners waiting for ever](new-states-renew-a-joiners-wait.md)
- [A coordinator could not be retired once its address led to its successor](old-name-cannot-be-retired.md)
- [Old results fill a small disk, and every step aborts](old-results-fill-a-small-disk.md)
- [Old results left a small disk no room for a large state](old-results-leave-no-room-for-a-state.md)
- [An old token stranded a coordinator with an empty disk](old-token-strands-a-coordinator.md)
- [After an old disk that lost no step, running peers ignored the conductor for ever](older-epoch-is-ignored.md)
- [One key's word for its speed could hold a pipeline's step for ever](one-key-sets-the-usual-speed.md)
- [One peer that disputed results aborted every round](one-peer-disputes-every-result.md)
- [One member's report ended every step's microbatches before they began](one-report-ends-every-step.md)
- [First weights that had given way hid a stage's loss](other-first-weights-hide-a-loss.md)
- [Every step aborted while all the owners were in one stage, and none had a trainer](owners-off-work-share-a-stage.md)
- [A padded message cut joiners and the archive off, and eight ended every term](padded-messages.md)
- [A target's padding passed for room for statistics](padding-passes-for-room-for-statistics.md)
- [A pause of a pipeline's peer left it and its trainer waiting for each other](paused-peer-deadlocks-stage.md)
- [Pruning deleted the plan of a stage that had not begun](pruned-plan-strands-a-stage.md)
- [A peer that was refused kept its stage from getting others](refused-peer-holds-its-stage.md)
- [Two newcomers could not make a deserted run's last step exportable, if they rounded differently](replayed-last-step-is-never-archived.md)
- [A tie could stand although two disks had the true state](restart-takes-a-true-vote.md)
- [Two honest replicas tied for good by rounding](rounding-ties-for-good.md)
- [Once an earlier backup had been restored, the last one had no weights](second-restore-finds-no-weights.md)
- [Files that were set aside stopped a volunteer without a word](set-aside-fills-the-limit.md)
- [A joiner on a slow downlink never got in once it had missed one deadline](slow-joiner-is-out-after-one-miss.md)
- [After a long cut, the coordinators waited for TCP](slow-to-heal.md)
- [A follower's two snapshots, noted out of order, passed for damage](snapshots-out-of-order.md)
- [Two sound replicas that round differently were tied for good](sound-replicas-tie-for-good.md)
- [A stage whose trainers were gone stopped the pipeline for ever](stage-without-trainers-stops-the-pipeline.md)
- [A faulty replay could dispute a word that had long been borne out](stale-dissent-ties.md)
- [In a stopped run the rollback never came, and nobody saved](stopped-run-never-rolls-back.md)
- [A trainer that was behind when the run stopped was never told](stopped-run-never-tells.md)
- [Every step aborts if the only peers that can aggregate have lost their trainers](the-only-owner-has-no-trainer.md)
- [A tie went back to a state that one party had deleted](tie-goes-back-to-a-deleted-state.md)
- [Among unlike machines the census stalled the conductor, and one key could repeat it at will](unlike-machines-stall-the-census.md)
- [A leader whose first port was cut kept the lead, and stopped the run](unreachable-leader-keeps-the-lead.md)
- [After an upgrade, one mishap took back every state of the run](upgrade-then-tie-voids-all-states.md)
- [Code that was published after 64 aborts waited for half an hour](a-fix-after-64-aborts-waits-half-an-hour.md)
- [One command that hung ended all exports](a-hung-upload-ends-all-exports.md)
- [A published Go trainer never made a step](a-published-go-trainer-never-starts.md)
- [A restore that lost only plans shut every running volunteer out](a-restore-that-loses-no-step-shuts-everybody-out.md)
- [A volunteer that could not install never heard of `stop`](a-stopped-run-keeps-a-failing-volunteer.md)
- [A wrong save held a halted run for good](a-wrong-save-holds-a-halted-run.md)
- [Twice the advised `--disk-mb` stopped a run](advised-disk-limit-stops-the-run.md)
- [An absent archive filled the volunteers' disks](an-absent-archive-fills-the-volunteers-disks.md)
- [Code that could not be installed could not be replaced after a restart](code-that-cannot-install-cannot-be-replaced.md)
- [A new URL for the data stopped every trainer](new-data-as-the-release-says-stops-the-run.md)
- [With a bound on the noise, clipped gradients were refused as too large](noise-and-max-norm-refuse-honest-vectors.md)
- [One late voter aborted every step, however many newcomers were on time](one-late-voter-stops-all-newcomers.md)
- [A trainer that had been late once stayed late](overlap-never-lets-a-late-peer-back.md)
- [After a rewind behind the receipts, restarted volunteers never got in](rewind-behind-the-receipts-hangs.md)
- [A `GradScaler` never left a guess that overflowed](scaler-never-leaves-a-false-guess.md)
- [A replica whose weights had gone wrong was suspended, and never told to reload](wrong-weights-get-an-honest-peer-suspended.md)
- [Two replicas that round differently tie for good after one was long alone](a-long-replay-ties-two-replicas.md)
- [A loop that skips `step()` can stay on a false guess](a-skipped-step-stays-on-a-false-guess.md)
- [A stage whose vote on an edition's settings ties waits half an hour](a-tied-poll-waits-half-an-hour.md)
- [Fast joiners never get in beside a pipeline's lone slow member](fast-joiners-never-get-in.md)
- [Volunteers' own scripts wait for ever after a publish](own-scripts-wait-for-ever-after-a-publish.md)
- [A machine's two trainers refused each other for ever](two-trainers-refuse-each-other-for-ever.md)
- [A lone member's death near a change stalls a pipeline](a-death-in-a-halt-stalls-the-run.md)
- [A restore reopens a poll, in which accepted trainers never vote](a-restore-reopens-a-poll-for-ever.md)
- [A halt waited for good for a checkpoint that nobody was asked for, or that nobody could better](a-halt-waits-for-what-cannot-come.md)
- [A link that was slow is paced as slow for the rest of a pipeline's step](a-link-that-was-slow-stays-slow.md)
- [A rewind to a deleted checkpoint of an earlier edition stranded a healthy run](a-rewind-strands-in-an-old-edition.md)
- [An archive that caught up across an old change of edition started over for ever](an-archive-circles-at-an-old-edition.md)
- [An archive could not fetch from another once the volunteers had left](archives-do-not-copy-from-each-other.md)
- [bfloat16 replicas with unlike kernels agreed for only 16 steps](bfloat16-replicas-part.md)
- [Owed results filled a tight `--disk-mb`](owed-results-fill-disk-mb.md)
- [Slow peers that never had a weight kept their votes, and every step aborted](slow-listeners-abort-every-step.md)
- [`--up-to-date` did nothing](up-to-date-does-nothing.md)
- [An installation that hung kept all later code out](a-hung-installation-keeps-new-code-out.md)
- [A deposit that nobody had kept an archive from its first state, and the run stood still](a-lost-deposit-keeps-an-archive-from-its-first-state.md)
- [A joiner hung for good in the installation of code that the run had left](a-past-codes-installation-hangs.md)
- [A follower that was elected just after its start called the roll alone](a-restarted-follower-calls-the-roll-alone.md)
- [After a rewind, archives fetched given-up results until their disks were full](archives-fetch-given-up-results-without-end.md)
- [First weights that had given way passed for a way to the last step](replaced-first-weights-pass-for-a-way.md)

## Fixed: other promises

- [A needless repair aborted steps beside trainers that hand in once](a-needless-repair-aborts-beside-one-hand-in.md)
- [A relay's own parcels starved](a-relays-own-parcels-starve.md)
- [Workers on full lines traded their cells](full-lines-trade-their-cells.md)
- [A death in the upload aborted a long step](a-death-in-the-upload-aborts-a-long-step.md)
- [A model that draws its mask lost the step to any repair](a-random-mask-aborts-a-repaired-step.md)
- [A busy trainer without a state was a member of steps whose results it could not get](a-busy-member-is-told-gone.md)
- [A slow trainer or link was taken for a dead one](a-slow-trainer-is-taken-for-a-dead-one.md)
- [`wait_for` counted a peer that had left](a-peer-that-has-left-passes-for-company.md)
- [No sandboxed volunteer could install below a `pyproject.toml`](a-pyproject-above-a-volunteer-stops-its-install.md)
- [A gradient for another output misled a machine of several GPUs](other-output-misleads-a-machine-of-several-gpus.md)
- [An abort did not list the worker whose revocation had caused it](an-abort-does-not-name-the-revoked-worker.md)
- [A founder got a torn reply, and was not placed](a-founder-is-not-placed.md)
- [A scrub lengthened a state that had just been fetched](a-scrub-lengthens-a-fetched-state.md)
- [An absent machine held the protocol's level back, and `status` said nothing](an-absent-machine-holds-the-level-unsaid.md)
- [A long cut moves peers that have their weights](a-long-cut-moves-peers-that-have-their-weights.md)
- [A latecomer stalls a finished run](a-latecomer-stalls-a-finished-run.md)
- [Frozen layers had autocast outvoted](frozen-layers-outvote-autocast.md)
- [A probe wrote to frozen weights](a-probe-writes-to-frozen-weights.md)
- [An older coordinator struck no credit](an-older-coordinator-strikes-no-credit.md)
- [An older plan's sums committed after `recover`](an-older-plans-sums-commit-after-recover.md)
- [A plain `resize` readmitted shed coordinators](a-plain-resize-readmits-shed-coordinators.md)
- [`rekey` disowned code that a recovery had not got back](rekey-disowns-code-that-is-missing.md)
- [A disk that is full for a moment can abort a step](a-briefly-full-disk-aborts-a-step.md)
- [At true size, a stage of two waits for the archive, and step 1 aborts](a-first-step-waits-for-the-archives-states.md)
- [A short absence leaves another stage with one worker](a-short-absence-leaves-a-stage-of-one.md)
- [A fast joiner trails three slow members for minutes](fast-joiners-trail-three-slow-members.md)
- [A wrong replica without microbatches was never named](a-wrong-replica-without-cells-is-not-named.md)
- [One worker's slow downlink holds a pipeline with overlap up](a-slow-downlink-holds-a-pipeline-up.md)
- [A microbatch can be dealt a third time](a-blackout-deals-a-step-afresh.md)
- [A sound ledger on a slow disk was taken for damaged](a-busy-ledger-passes-for-damaged.md)
- [Beside weightless founders, a second input after a NaN is ignored](a-retry-beside-abstainers-is-ignored.md)
- [An honest member that was alone is refused as absurd once its partner falters](a-lone-members-true-scale-stays-absurd.md)
- [Peers that were stopped together could not see each other's saves, and left no last checkpoint](a-lingering-leaver-hides-its-save.md)
- [A new leader deals a microbatch a third time](a-new-leader-deals-a-third-time.md)
- [A replica that two had borne out went on dissenting](a-borne-out-follower-still-dissents.md)
- [One member could choose the state's size that the planner counts on](a-claimed-size-reaches-the-planner.md)
- [A copy from a far holder crawled beside dead ones](a-copy-crawls-beside-dead-holders.md)
- [A cut dropped a sound peer as well as those that were cut off](a-cut-costs-more-than-the-fewest.md)
- [A last save that failed was never repeated](a-failed-last-save-is-never-repeated.md)
- [An owner that was neither heard nor silent held a round to its hard end](a-faltering-owner-holds-a-round.md)
- [In a large stage a flow between two full links got no rate](a-large-stage-gives-a-flow-no-rate.md)
- [A late dissent can tie two replicas that are both sound by then](a-late-dissent-ties-sound-replicas.md)
- [After a late repair, a round waited for a slow download long past its deadline](a-late-repair-excuses-every-download.md)
- [A leaver did not wait for an archive that had room again](a-leaver-misses-an-archive-with-room-again.md)
- [An archive's disk was full for 5 s, and every later backup failed](a-moment-without-room-fails-backups.md)
- [A stage aborted for want of an owner that was moving into it](a-moved-owner-owns-nowhere.md)
- [A late hand-in on another stage's state was answered with the new stage's receipt](a-moved-peer-is-told-dropped.md)
- [A Go trainer whose loss was NaN could not hand in](a-nan-loss-stops-a-go-hand-in.md)
- [A new leader tied the first two replicas that it heard](a-new-leader-ties-too-soon.md)
- [A newcomer waits 17 s for a lone replica that is gone for good](a-newcomer-waits-for-a-dead-lone-replica.md)
- [A replica that had replayed far was refused when a nearer state came on offer](a-newer-offer-takes-the-slack-away.md)
- [In Lightning, a pair of fields counted as two samples](a-pair-of-fields-counts-as-samples.md)
- [A leader's pause counted against a stage that had yet to hand in](a-pause-counts-before-the-first-hand-in.md)
- [A receipt counted a newcomer that its plan did not place](a-receipt-counts-a-peer-that-its-plan-does-not-place.md)
- [After a change of leader, receipts listed a revoked seat without its name](a-receipt-has-a-seat-without-a-name.md)
- [An owner that was refused and hands in again may no longer own](a-refused-owner-hands-in-again.md)
- [After a change of leader, a round waited past its deadline for peers that had not handed in](a-reprieve-shelters-the-absent.md)
- [After a restore, a volunteer could not be revoked by its name](a-restored-roster-lacks-a-name.md)
- [A retry could give slices to an owner whose uplink was only guessed, and end late](a-retry-trusts-a-guessed-uplink.md)
- [A peer that lacked a lost result fetched a lone replica's states, and loaded none](a-returner-fetches-states-and-loads-none.md)
- [After a rollback, a step could commit with a small part of its stage](a-rollback-forgets-the-scale.md)
- [A Trainer's second `train` kept the first one's wrapper](a-second-train-call-keeps-the-old-wrapper.md)
- [A sender lost the time that it had been given, when its owner recovered](a-senders-extra-time-is-taken-back.md)
- [An owner whose downlink was a little too slow held a round past its deadline](a-slow-owner-is-kept-past-the-deadline.md)
- [A peer with too slow an uplink is told a speed, but no deadline](a-slow-uplink-is-told-no-deadline.md)
- [A leader that is short of processor time stops its rounds' clocks](a-starved-leader-stops-its-clock.md)
- [A lone member's step waited to its last call for an archive that would never take it](a-step-waits-for-an-archive-that-never-begins.md)
- [In a stopped run, `rollback` is on offer for only 20 s](a-stopped-runs-rollback-is-brief.md)
- [A test waited for a status that could have passed already](a-test-waits-for-a-status-that-has-passed.md)
- [A tie stalls its stage while a returner on a slow line recomputes](a-tie-waits-for-a-slow-line.md)
- [A coordinator on a copy passed `/readyz` while it refused all calls](a-waiting-copy-is-ready.md)
- [A step without weight blamed a sound member for its download](a-waiting-follower-is-blamed-for-its-download.md)
- [A peer that woke up deleted the result that it had just named](a-woken-peer-deletes-the-result-it-names.md)
- [A state that was emptied while the archive was off was removed without a word](an-emptied-state-is-deleted-unsaid.md)
- [With no coordinator running, `export` refuses a sound state that rests on one volunteer's word](an-offline-export-needs-trust.md)
- [An old limit of a site's link made a sound peer late](an-old-limit-of-a-site-makes-a-peer-late.md)
- [After an upgrade, `export` said that a replica had trained alone](an-old-state-passes-for-a-lone-word.md)
- [In a stage of three, two sound peers were dropped for their only owner's cut](an-only-owner-has-the-others-blamed.md)
- [A round's clock started late if an outsider's hand-in began it](an-outsiders-hand-in-starts-the-clock-late.md)
- [An owner was dropped as its own last part waited behind its results](an-owners-last-part-waits-behind-its-results.md)
- [The last sender to a slow owner was dropped in its place](an-owners-last-sender-is-blamed.md)
- [The archive deleted no result once stages had drifted apart](archive-hoards-when-stages-drift.md)
- [The coder was slightly biased beside a spike](coder-is-biased-beside-a-spike.md)
- [A leader that had lost both followers showed them as standing by, and itself as missing](dead-followers-stand-by.md)
- [A receipt's excerpt was cut by the next plan's groups](excerpt-by-the-next-plan.md)
- [A peer that was excused went on getting microbatches](excused-peer-keeps-getting-microbatches.md)
- [`export` found no model on a read-only disk](export-read-only.md)
- [An owner whose downlink fell to a trickle was dropped for its upload](fallen-downlink-costs-an-owner-the-round.md)
- [A killed trainer's forked workers kept its peer in the run](forked-workers-keep-peer.md)
- [Each stage that a peer served got the whole budget for chunks](guest-memory-budget.md)
- [A heavy newcomer's first bits stayed in the average](heavy-newcomer-adds-noise.md)
- [After an update, a script's general switch for TF32 no longer reached its products](inherited-precision-stays-set.md)
- [A sender was dropped for the pace that it had been given](last-parts-are-paced-with-the-results.md)
- [A run could end with its last step's state missing from the archive](last-step-needs-two.md)
- [An overtaken order let the last peers go before the archive had the last step](late-order-lets-a-peer-go.md)
- [A member that claims great speed can swallow a step's microbatches](liar-swallows-microbatches.md)
- [A wave of newcomers had most of a pipeline idled](most-peers-are-idled.md)
- [A new leader committed a remnant of a stage](new-leader-commits-a-remnant.md)
- [After a change of leader, the replica that had drifted outvoted three others](odd-sketch-stands-for-its-camp.md)
- [One missed wait could rule a peer out for good](one-missed-wait-rules-a-peer-out.md)
- [Peers that returned to one slow replica each fetched everything from it](one-slow-replica.md)
- [Cuts or throttles that are found one by one hold a round past its deadline](pairs-cut-past-deadline.md)
- [torch's own Adagrad was declined for a false reason](plain-adagrad-is-declined.md)
- [Prompt tuning and trainable tokens did not find their base in the first weights](prompts-do-not-find-their-base.md)
- [A key got a fresh allowance each time that it dialled](redial-resets-limits.md)
- [A run ended without its last state, as a long replay had left its two replicas apart](replicas-apart-leave-no-last-state.md)
- [A restarted peer that had yet to hear a coordinator gave up at once when it was stopped](restarted-peer-waits-for-no-coordinator.md)
- [A result's file was called read-only, and was not](result-files-are-writable.md)
- [A coordinator that waited for its peers called itself missing, and not ready](roll-call-fails-readyz.md)
- [Behind a slow relay nearly every microbatch was lost](slow-relay-loses-every-microbatch.md)
- [A very slow step loses microbatches, though nothing has failed](slow-step-is-cut-short.md)
- [Sound leaders were deposed one after another while no peer could be heard](sound-conductors-are-replaced-for-ever.md)
- [Sound replicas could be refused after a long time without an agreed state](sound-replicas-are-refused.md)
- [Two fuzz targets failed on stale assertions, and one knew too little of the protocol](stale-fuzzers.md)
- [A member's parts waited behind the results of slices that it had lost](stale-results-hold-up-a-members-parts.md)
- [A trainer that had asked for its stage was told `Stale`](stale-though-it-asked.md)
- [An optimizer whose step made an unsavable state failed after the recipe was fixed](state-that-cannot-be-saved.md)
- [`status` and the Go client could not reach a peer in a deep folder](status-fails-in-a-deep-folder.md)
- [Steps waited for the archive where that made no third disk](steps-wait-for-the-archive.md)
- [One straggler held a round well past its deadline](straggler-past-deadline.md)
- [The PyTorch guide did not say that microbatches' numbers jump](the-guide-omits-that-microbatches-jump.md)
- [A straggler that is dropped as silent and let back in could hold a round past its deadline](trickling-uplink-holds-a-round.md)
- [Peers that started at once shared a folder](two-peers-one-folder.md)
- [A peer of unknown speed was dealt a whole step](untimed-newcomer-takes-the-whole-step.md)
- [A stage whose trainers hung for good was mended, and then left to them again](overlap-mends-hung-stages-slowly.md)
- [With overlap, a joiner beside a slow holder never gets in](overlap-keeps-a-joiner-out-for-good.md)
- [With the organiser's weights, a recipe that named no types was refused](untyped-recipe-is-refused.md)
- [A checkpoint was written one disk short](a-checkpoint-is-written-one-disk-short.md)
- [A closed terminal left the trainer running](a-closed-terminal-leaves-the-trainer-running.md)
- [An archive's script that could not start ended the exports, unseen](a-failing-script-ends-the-exports-unseen.md)
- [A client that closed its sending half was told that the peer was stopping](a-half-closed-request-is-refused.md)
- [The survivor of two kept coding coarsely](a-lone-member-stays-coarse.md)
- [A new `--billing-day` was ignored](a-new-billing-day-is-ignored.md)
- [A new leader forgot an archive that was away](a-new-leader-forgets-the-absent-archive.md)
- [A new leader forgot who had been woken](a-new-leader-forgets-who-was-woken.md)
- [A used folder ignored `--name`](a-new-name-is-ignored.md)
- [A peer that was paused amid its microbatches aborted a pipeline's step](a-pause-aborts-a-pipelines-step.md)
- [A replaced custodian deleted a copy on which a checkpoint counted](a-replaced-custodian-deletes-a-counted-copy.md)
- [A resting volunteer had no status](a-resting-volunteer-has-no-status.md)
- [A second archive ended the first one's audit](a-second-archive-ends-the-firsts-audit.md)
- [A slow backup of a fast run always failed](a-slow-backup-of-a-fast-run-always-fails.md)
- [A script that took 5 s to start cost the audit](a-slow-starting-script-costs-the-audit.md)
- [A backup's trial refused the run's published code](a-trial-refuses-its-own-code.md)
- [An archive's packages ignored its speed limit](an-archives-packages-ignore-its-speed-limit.md)
- [One microbatch without labels, or with a NaN, spoilt its stage's whole gradient](an-empty-microbatch-aborts-the-step.md)
- [An old archive's empty files made `export` fail](an-old-archives-empty-files-stop-exports.md)
- [`--and-its-invite` voided a person's later invites](and-its-invite-voids-a-persons-later-invites.md)
- [An archive that was restarted as it caught up stopped auditing](archive-stops-auditing-after-a-restart.md)
- [The results that were held back for an archive left with their volunteers](archive-stops-auditing-after-a-turnover.md)
- [Downloads ignored `--bind`](bind-is-not-kept-for-downloads.md)
- [Extras in a `-r` file were not pinned](extras-in-an-included-file-are-dropped.md)
- [The first weights ignored `--disk-mb`](first-weights-ignore-the-disk-limit.md)
- [A Gemma 3 was refused with its own shards](gemma3-is-refused.md)
- [GPUs' numbers were read in another order than CUDA's](gpu-numbers-are-read-in-another-order.md)
- [`--hours` went by UTC if `TZ` had a rule](hours-follow-another-clock.md)
- [A GPU that was left out stayed visible](left-out-gpu-stays-visible.md)
- [Lightning's clipping by value was in no recipe](lightnings-clip-by-value-is-in-no-recipe.md)
- [The lock did not install on a newer Python](lock-fails-on-a-newer-python.md)
- [A lone member waits for a slow archive past the deadline](lone-member-waits-past-the-deadline.md)
- [Measuring the link spent most of a monthly cap](measuring-the-link-spends-the-cap.md)
- [Damage to a lost step stopped exports after a restore](mended-damage-stops-exports-after-a-restore.md)
- [`--monthly-gb` took the script around the volunteer's own proxy](monthly-cap-bypasses-own-proxy.md)
- [One NaN spoilt all the batches that a peer had gathered](nan-batch-spoils-a-global-batch.md)
- [Old code was never deleted](old-code-fills-the-disks.md)
- [One GPU's NaN spoilt its whole machine's gradient](one-gpus-nan-spoils-its-machine.md)
- [The organiser's own index made a lock that nobody could install](own-index-makes-a-lock-nobody-can-install.md)
- [Packages were installed outside the hours, at any speed](packages-ignore-hours-and-speed-limit.md)
- [Revoking a machine banned its person](revoking-a-machine-bans-its-person.md)
- [A safe member of three was dropped when it died](safe-member-of-three-is-dropped.md)
- [The doctor moved three times the month's cap](the-doctor-spends-the-months-cap.md)
- [The last model waited up to an hour after its audit](the-last-model-waits-an-hour-after-its-audit.md)
- [The README's `publish` was refused under `out/**`](the-readmes-folder-is-refused-under-an-ignore-all.md)
- [The wildest gradient was never suspended](the-wildest-gradient-is-never-suspended.md)
- [One dead peer held every step of a pipeline for 5 s](a-dead-peer-holds-every-step.md)
- [With overlap, a frame is sent under an older plan](a-frame-leaves-under-an-older-plan.md)
- [An archive that stayed full had a small stage abort step after step](a-full-archive-aborts-every-step.md)
- [An export of 50,000 tensors cannot begin a run](a-large-export-cannot-begin-a-run.md)
- [A member that is moved amid a change leaves its checkpoint unsettled](a-move-leaves-a-changes-checkpoint-unsettled.md)
- [A NaN where no label counts aborts a pipeline's step](a-nan-under-no-label-aborts-a-pipelines-step.md)
- [A short pause aborts a lagging stage's steps](a-pause-aborts-a-lagging-stages-steps.md)
- [A refused trainer is served once another edition is coming](a-refused-trainer-is-served-before-an-edition.md)
- [With overlap, a trainer's restart costs two steps](a-restart-with-overlap-costs-two-steps.md)
- [A second Ctrl-C leaves torchrun's workers](a-second-ctrl-c-leaves-torchruns-workers.md)
- [A slow downlink empties its stage](a-slow-downlink-empties-its-stage.md)
- [An archive's invite cannot be withdrawn](an-archives-invite-outlasts-its-revoking.md)
- [An edition can begin later than was printed](an-edition-begins-later-than-was-printed.md)
- [With overlap, an edition's first step aborts](an-editions-first-step-aborts-with-overlap.md)
- [A stage has no owner once the run's only one has been moved far ahead](an-only-owner-moves-on-early.md)
- [The plan was not rebuilt when 5% of the peers left](five-percent-leave-without-a-plan.md)
- [Many packages at once outrun the speed limit](many-packages-outrun-the-speed-limit.md)
- [One refused chunk has a disk pass for full long afterwards](one-refused-chunk-keeps-a-disk-full.md)
- [The dead keep their votes when another stage aborts the step](the-dead-keep-their-votes-in-a-pipeline.md)
- [The doctor ignored the speed limits and `bind`](the-doctor-ignores-the-limits.md)
- [A lagging stage whose trainers are at work skips its steps](working-trainers-pass-for-idle.md)
- [A rewind just after a publish hangs, and blames the coordinator](a-rewind-amid-a-halt-blames-the-coordinator.md)
- [A volunteer whose cap had no room for a step kept its seat](a-cap-without-room-for-a-step-keeps-its-seat.md)
- [A download's buffer outran a speed limit of over 4 Mbit/s](a-downloads-buffer-outruns-the-speed-limit.md)
- [A false weight raised no alarm where most members had one neighbour](a-false-weight-hides-behind-single-neighbours.md)
- [After a rewind to step 0, a given-up export was still published](a-given-up-export-is-published.md)
- [A new leader skipped the microbatches whose deals were lost with the last](a-new-leader-skips-microbatches.md)
- [A refused input passed for haste, and a woken peer for a missing voter](a-refused-input-passes-for-haste.md)
- [After a restore, a person's later machines were nobody's](a-restore-forgets-whose-machine.md)
- [A second late archive exports steps that no archive has audited](a-second-late-archive-exports-unaudited-steps.md)
- [A step of four members committed on one disk as a paused member woke](a-waking-member-lets-one-disk-commit.md)
- [One slip of an archive that was catching up paused the run, and held its exports back for good](an-archives-one-slip-pauses-the-run.md)
- [`export` timed out with many stages on a slow link](export-times-out-with-many-stages.md)
- [DiLoCo's steps that were computed in a pause kept the old factor](local-steps-in-a-pause-keep-the-old-factor.md)
- [The schedule stopped exporting once stages were apart](schedule-stops-when-stages-are-apart.md)
- [Peers that died in earlier steps still vote](the-long-dead-still-vote.md)
- [Two of the simulator's ends lacked their checkpoint by its own fault](the-simulators-trainer-dropped-a-save.md)
- [A download began at nearly twice the speed limit](a-download-begins-with-a-burst.md)
- [A pipeline's first step can abort while its peers are still joining](a-first-plan-of-one-aborts-step-one.md)
- [A pipeline can pause for a joiner that it does not need](a-pipeline-pauses-for-a-needless-joiner.md)
- [A step can stay undecided long after its hard end](a-step-outlasts-its-hard-end-in-a-storm.md)
- [A timer made a peer say goodbye](a-timer-makes-a-peer-say-goodbye.md)
- [A layer was refused for its spelling](an-equal-layer-is-refused.md)
- [`status` showed only the best of several archives](status-shows-one-archive-of-several.md)
- [A script that changed its model after training skipped the last replay](a-changed-model-skips-the-last-replay.md)
- [`backup` failed beside a dead archive, though another had the weights](a-dead-archive-blocks-backups.md)
- [A member that dies after its upload leaves a step on two disks, beside idle peers](a-dead-member-calls-no-witness.md)
- [A trainer in Go could not say that a microbatch has no weight](a-go-trainer-cannot-say-weightless.md)
- [A run's last step got no checkpoint, or got it late, though it could be made](a-last-checkpoint-misses-its-savers.md)
- [A new leader forgets the open step's goodbyes](a-new-leader-forgets-goodbyes.md)
- [With a target and unequal groups, the guard refutes true averages](coded-groups-alarm-the-guard.md)
- [`export` named a damaged file, and hid the missed audit that stopped it](damage-hides-a-missed-audit.md)
- [With overlap, lone members' checkpoints aborted steps](lone-members-checkpoints-abort-steps-with-overlap.md)
- [`status` hid an archive that exported nothing, if another did](status-hides-an-archive-that-exports-nothing.md)
- [`status` had no concern about an archive whose audit was stuck](status-hides-an-audit-that-is-stuck.md)
- [Beside weightless founders, a refused step waited for its whole deadline](abstainers-hold-a-refused-step-open.md)
- [One absence benches a worker](one-absence-benches-a-worker.md)
- [A peer that returns goes to the wrong stage](a-returner-goes-to-the-wrong-stage.md)
- [A misread downlink rests a peer for good](a-misread-downlink-rests-a-peer-for-good.md)
- [Newcomers all go to one stage](newcomers-all-go-to-one-stage.md)
- [A fast newcomer is taken for a slow one](a-fast-newcomer-is-taken-for-a-slow-one.md)

## Fixed: tests and scripts

- [The ledger's tests starved beside the swarms](the-ledgers-tests-starve-beside-the-swarms.md)
- [Tests that were wrong on a busy machine](tests-that-fail-on-a-busy-machine.md)
- [Two failures on an overloaded machine](two-failures-under-load-are-not-traced.md)
- [The lab's judge read a hand-in that the peer had refused](the-judge-reads-a-refused-hand-in.md)
- [The simulator's judge expects too much of a stage whose state was lost](the-judge-misreads-lost-states.md)
- [A step that a changed replica had spoilt was said to have only weights of 0](a-spoilt-step-is-blamed-on-its-weights-of-0.md)
- [The benchmarks' script failed in a fresh clone](benchmarks-need-a-tag.md)
- [The simulator's judge blamed a takeover for slices that moved in a later round](judge-blames-a-takeover-for-new-slices.md)
- [The lab's judge counted the coordinators' roll call against a round's deadline](judge-forgets-the-roll-call.md)
- [The simulator gave microbatches 30 s though every uplink trickled](judge-times-microbatches-on-trickling-uplinks.md)
- [No judge limited a round's wait for the other stages](judges-excuse-the-wait-for-other-stages.md)
- [The simulator had no key that lies about states, and its judge still gave way](judges-miss-a-forger-and-give-way.md)
- [A late dissent had two sound replicas refused at once](late-dissent-refuses-the-sound.md)
- [A refused dissenter reloaded one tied step late](refused-dissenter-reloads-late.md)
- [For a moment, `status` had lost the archive's export and did not say why](status-lags-behind-damage.md)
- [The simulator's tests starved the real swarms beside them](test-script-starves.md)
- [The audit took a peer's early move for a false drop](the-audit-blames-an-early-move.md)
- [The late volunteer of the optimizers' example could miss the whole run](the-late-optimizer-misses-its-run.md)
- [A member behind a household's upload was dropped during a late repair](a-household-makes-a-sound-member-late.md)
- [A write to the ledger gave up after 7 s, however long its caller allowed](a-slow-disk-fails-a-patient-write.md)
- [`retire` failed though it had worked, and then said that there was no such coordinator](a-slow-retirement-is-called-a-failure.md)
- [A sender of wild activations was now and then not suspended](a-wild-sender-that-works-alone.md)
- [The lab's bad volunteers rested, and so could not misbehave](bad-volunteers-that-rest.md)
- [A `rewind` just after some steps said that there was nothing to give up](a-rewind-misses-the-newest-steps.md)
- [A planted break of the sketches' check is not caught](a-planted-sketch-is-not-caught.md)
- [A result's name was read while it moved to the disk](a-results-name-is-read-as-it-moves.md)
- [A test's lying owner sometimes owned nothing](a-lying-owner-owns-nothing.md)
- [The crowd's test took a timeout for an enrolment](a-crowds-test-takes-a-timeout-for-an-enrolment.md)
- [On a busy machine, peers behind routers failed to meet](a-shared-port-spoils-a-meeting.md)
- [After slow steps, `status` took 16 steps' time to offer `rollback --accept`](slow-steps-put-off-the-offer-to-accept.md)
- [A test of accumulation depended on the tests before it](accelerates-state-outlives-a-test.md)
- [A test counted conductors by the log](a-test-counts-conductors-by-the-log.md)
- [A test's hand-ins were spread over more than its deadline](a-tests-hand-ins-straddle-the-deadline.md)
- [A test's trainer did not hand in again after `stale`](a-tests-trainer-ignores-stale.md)
- [The audit's judge did not know of a stateless trainer's move, or of one trial's blackout](the-audit-misses-a-move-and-a-blackout.md)
- [The simulator's judge took an overtaken report for a sign of life](the-judge-hears-overtaken-reports.md)

## Refuted, or with no possible fix

- [A bound on the noise drops a dead member whose parts had arrived](noise-drops-a-safe-member.md)
- [Volunteers with another loss train along unnoticed](other-code-trains-along.md)
- [A coordinator that decides nothing, or whose disk hangs, was suspected of stopping the run unseen](coordinator-stalls-unseen.md)
- [A key without a seat may be dealt samples](deal-without-a-seat.md)
- [Some 18,000 seats were thought to fill one write to the ledger](seats-fill-a-write.md)
- [A run of version 6 cannot be upgraded one machine at a time](upgrade-from-6-waits-for-ever.md)
- [A lagging stage that has lost all its members can keep a run from ending](a-deserted-lagging-stage-never-ends.md)
- [A slice can go to a key that may not own](a-replaced-key-is-given-a-slice.md)
- [Under several faults at once, a round can end over 2 s past its deadline](repairs-run-past-the-deadline.md)
