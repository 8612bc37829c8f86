# A disk from before a restore replaced the restored ledgers

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

In a run that had been restored, the founder came back first, on its disk from `init`. It led alone, and the two sound
coordinators took its empty ledger for theirs. A disk from a run's time with one coordinator even went on serving.

**Cause.** A coordinator joined any leader that was not a lone founder of its own generation, and deleted its ledger.

**Fix.**
- Nobody joins a leader of an earlier generation, and `--force` is no leave to.
- A coordinator whose ledger may have confirmed something names its generation to its members. One with an earlier
  generation stops, notes that in `coordinator.json`, and starts again only from a later ledger, or with `--force`.
- A replaced ledger is kept: until the next replacement if its successor has all its receipts, plans, revocations and
  withdrawals, and else for good, in `set-aside`. So is one that is damaged.

**Tests.** `TestAFirstDiskFromBeforeARestoreReplacesNoLedger`, `TestADiskFromBeforeARunGrewGivesWay`,
`TestARestoreBesideALiveRunHarmsNeither`, `TestALedgerWithStepsThatItsSuccessorLacksIsKept`.

**Cost.** A second ledger on the disk, and one more for each that is set aside. A rejoin verifies two more copies, at
0.6 s for 300 MB. One header, and two optional fields in `coordinator.json`. A restored coordinator waits while old ones lead.
A lone disk that nobody calls still cannot know: that is for its peers to show.

**Attacked** by somebody else: with trials of a backup beside the live run, which [did harm](trial-restore-harms-the-run.md), and with six runs and their backups that the last release had written, which all went on.
Also, a receipt that had been abridged during a restart made the replaced ledger look different, so that it was kept for good and could fill the disk. Receipts before one that both
ledgers have now count as the same (`TestALedgerCoversOneWhoseAbortsItHasAbridged`).
