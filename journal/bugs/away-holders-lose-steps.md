# A cut alone gave up steps that were committed and saved

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** A stage's peers were cut off for a minute, a newcomer was stuck, and the stage rolled back. Back again, they deleted their later states.

**Cause.** A timer took silence for loss, and states of undone steps became spare like any others.

**Fix.** No timer gives up a step (`checkpoint.Losses`). `status` says `stalled`, for whom, and to run `swarmweave rollback`, which shows the cost, and with `--yes`
stores the organiser's word in the ledger. The word names the steps, so it is void once anything else commits or a holder brings more. A stage rolls back
by itself only if everybody who had a seat since, and every archive, is revoked or is itself stuck at that step. Undone states go to `set-aside`.

**Tests.** `TestNoTimerGivesUpTheStepsOfSilentHolders`, `TestOnlyTheOrganisersWordGivesUpTheStepsOfSilentPeers`, `TestAStateThatWasGivenUpIsNeverSpareAndReplacesNone`.
The simulator judges every unasked rollback against all disks, in storms too.

**Cost.** Availability: a stage whose holders are really gone [waits for a person](a-wiped-stage-waits-for-the-organiser.md), and a pipeline with it. Set-aside states count against `--disk-mb` until
somebody deletes them. A peer's results of undone steps are not set aside; the archive's are. The controls and the glance have new fields.

**Attacked** by somebody else: [an unasked rollback still gave up steps that somebody had](unasked-rollback-forgets-holders.md), [the word outlived its stall](waiver-outlives-its-stall.md), [a pipeline went too far back](pipeline-goes-too-far-back.md), and [results were not set aside](undone-results-are-pruned.md). `archive_drill.py` passes.
