# The bugs

One file for each bug that was found in `394f3b0`, or in the fixes since: how it showed, its cause, its fix, its test and its cost.
[What the fixes cost](../100-what-the-fixes-cost.md) sums the costs up.

## Open

- [A peer that is paused amid its microbatches aborts a pipeline's step](a-pause-aborts-a-pipelines-step.md)
- [One quick key commits alone, if the others compute for longer than the deadline](a-quick-key-shuts-the-others-out.md)
- [Some seeds with states still fail](seeds-with-states-fail.md)
- [A joiner fetches no result until it has a seat](a-joiner-fetches-nothing-without-a-seat.md)
- [A joiner on a very slow line trails a lone member for minutes](a-slow-joiner-trails-a-lone-member.md)
- [A lone coordinator that has been off for over a minute waits for the organiser if half of its peers are gone](a-lone-coordinator-waits-for-the-organiser.md)
- [A member on a rough line gets its result after twice the floor](a-rough-line-gets-its-result-late.md)
- [Two kinds of seed fail with overlap or a bound on the noise](seeds-with-overlap-or-noise-fail.md)
- [A stage whose last steps are lost with all their holders waits for the organiser](a-wiped-stage-waits-for-the-organiser.md)
- [A stage has no owner once the run's only one has been moved far ahead](an-only-owner-moves-on-early.md)
- [A member of three that fakes its progress aborts one step in 65](faked-progress-aborts-a-step-of-three.md)
- [A lagging stage skipped steps, or kept the peers that were sent to it waiting](lagging-stage-skips-steps.md)
- [A lone member waits for a slow archive past the deadline](lone-member-waits-past-the-deadline.md)
- [Under several faults at once, a round can end over 2 s past its deadline](repairs-run-past-the-deadline.md)
- [An edition can begin later than was printed](an-edition-begins-later-than-was-printed.md)
- [With overlap, an edition's first step aborts](an-editions-first-step-aborts-with-overlap.md)
- [Nobody can replay the steps of an earlier edition that had no published code](own-scripts-cannot-replay-across-an-edition.md)
- [A member that is moved amid a change leaves its checkpoint unsettled](a-move-leaves-a-changes-checkpoint-unsettled.md)
- [A sound peer can still be left out of a step](sound-peers-are-dropped.md)
- [While one of three coordinators is away, a second that restarts waits](two-of-three-wait-after-a-restart.md)

## Assumed, as no fix is possible

Each has a proof that was checked a second time, a line among [the assumptions](../../docs/promises.md#what-all-of-them-assume), and a test that is expected to fail.

- [A lone member with bad memory commits a wrong digest](lone-member-wrong-digest.md)
- [A lone coordinator on an old disk decided committed steps again](lone-old-disk-carries-on.md)
- [A replica that hands in alone is believed](lone-replica-is-believed.md)
- [A mishap within the tolerance passes for rounding](small-mishap-passes-for-rounding.md)
- [A member that is away for long never gets its step's result](missed-commit-is-lost.md)
- [A step can be committed to one disk](three-disks-can-be-one.md)
- [Two old disks of three can lose confirmed receipts](two-bad-disks.md)

## Fixed: lost data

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

## Fixed: wrong answers

- [A restart brought back a state that had been given up as wrong](a-restart-brings-a-wrong-save-back.md)
- [In Lightning, a batch whose shape fits two counts could weigh by the wrong one](a-batchs-shape-has-two-counts.md)
- [Two configurations were equal if they differed only in an enum, a set, a type or an object](a-configs-objects-compare-equal.md)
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

## Fixed: security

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
- [The first trainer picks the values of a new head](first-trainer-picks-other-new-tensors.md)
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

## Fixed: crashes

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

## Fixed: hangs

- [Trainers that share a busy machine starve each other](spinning-threads-starve-trainers.md)
- [A rewind did nothing until a volunteer came](a-rewind-waits-for-a-volunteer.md)
- [One early hand-in aborts every step, if the others compute for longer than the deadline](an-empty-hand-in-aborts-every-step.md)
- [A trainer that has woken from a long hang makes a step wait ten deadlines](a-second-hang-is-waited-for-longer.md)
- [A moved peer sits out more steps than it did](a-moved-peer-sits-out-more-steps.md)
- [Old results fill a small disk in a run without a state](results-fill-a-small-disk-without-a-state.md)
- [An archive's own mishap can pause the run](an-archives-mishap-pauses-the-run.md)
- [Three seeds with states fail](three-seeds-with-states-fail.md)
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

## Fixed: other promises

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
- [With overlap, a joiner beside a slow holder never got in](overlap-keeps-a-joiner-out-for-good.md)
- [With the organiser's weights, a recipe that named no types was refused](untyped-recipe-is-refused.md)

## Fixed: tests and scripts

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

## Refuted, or with no possible fix

- [A coordinator that decides nothing, or whose disk hangs, was suspected of stopping the run unseen](coordinator-stalls-unseen.md)
- [A key without a seat may be dealt samples](deal-without-a-seat.md)
- [Some 18,000 seats were thought to fill one write to the ledger](seats-fill-a-write.md)
