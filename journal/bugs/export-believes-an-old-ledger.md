# `export` took an old ledger's word that the run's last state was lost

**Fixed.** WRONG

**How it showed.** The run has ended, and its lone coordinator starts on an old disk. `export` writes the right bytes, but says that they are not the run's, and were lost by a restore.

**Found by** a tester of the ledger's fixes, on real processes.

**Cause.** An export [does not wait for the roll call](roll-call-shuts-out-an-export.md), and did not show the testimonies in its own folder.

**Fix.** It shows them, as the peer would. The ledger is then found out of date, and `export` warns that it has no verdict, and why.

**Test.** `TestAnExportTakesNoVerdictFromALedgerThatItsFolderProvesOld`.

**Cost.** An export can now stop a run whose ledger is old, as starting that archive would.
