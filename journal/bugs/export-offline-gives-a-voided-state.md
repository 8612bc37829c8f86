# With no coordinator to ask, `export` gave a state that a tie had taken back

**Fixed.** WRONG

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A replica went wrong while it was alone, and the other returned and tied with it. The organiser shut the run down and exported, and got the faulty weights. The archive had the true, earlier ones.

**Cause.** The archive knew of the tie only in memory, and [`export` only from the ledger](revoked-keys-state-stays.md).

**Fix.** The archive writes what ties have taken back to `stage-N.dispute`. `export` goes by that, unless the ledger answers.

**Test.** `TestAnExportWithNoCoordinatorPassesOverAStateThatATieHasTakenBack`.

**Cost.** Format: that file. An archive that was off during the tie cannot know of it, so `export` [then refuses](export-misses-a-tie.md).

**Attacked** by somebody else: [a restore made the archive forget the tie](a-forgotten-tie-gives-a-state-back.md).
