# A state that a tie had taken back counted again once the ledger forgot that tie

**Fixed.** LOSS

**Found by** a tester of [the pins](backup-in-a-tie-pins-the-faulty-state.md) and of [the export](export-offline-gives-a-voided-state.md), on real processes.

**How it showed.** After nine later ties, the way to a backup began with the faulty state again, and the archive deleted the true one. After a restore to a backup from before the tie, `export` gave the faulty weights.

**Cause.** The archive went by the ledger's dispute alone. That has the last nine ties, and none that came after a backup. A backup pins states for any length of time.

**Fix.** The archive notes beside each state which tie took it back. Only that tie, as it narrows, or two replicas that agree give it back. If the ledger no longer has the tie, the archive shows the state to the conductor as doubted.

**Tests.** `TestOnlyItsOwnTieGivesBackAStateThatWasTakenBack`, `TestARestoreGivesNoStateBackThatALaterTieHadTaken`.

**Cost.** Format: a `.voided` record, and a field of a snapshot. If a backup has only such a state, the restored run cannot go on from it, though it may be sound. `export --trust` still gives it.
