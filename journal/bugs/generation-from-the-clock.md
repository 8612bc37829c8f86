# A restore's generation came from the clock alone

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

On a machine whose clock was behind, a restored ledger counted as older than the run that it was restored from, and gave way to its disks.

**Fix.** The generation now follows from the epoch, which leaps beyond the backup's whatever the clock says. Two restores that do not
descend from each other can still be ordered only by clocks. So a founder that is alone replaces no ledger that was restored after its backup
was made. It says to move the unwanted one away.

**Tests.** `TestARestoreOutranksItsBackupWhateverTheClock`, `TestTheFirstDiskOfAnotherRestoreReplacesNoLedger`.

**Cost.** Whoever restores one backup twice must move the first restore's folders away, as the guide says anyway. If the second was made by
an earlier clock, a disk of the first that comes back stops the run until it is taken away and the others are forced. No ledger is deleted.

**Attacked** by somebody else: by reading only. With the clocks wrong as above, the advice to force is a trap while the first restore's disk still runs: the run goes back to that disk, and the others' ledgers are set aside.

**That trap is closed** (K18). A forced coordinator that has heard of the other restore no longer takes its ledger, but waits, and says to stop that one. `TestForceDoesNotTakeTheLedgerOfTheRestoreThatItIsToGiveUp` shows it. Unforced ones still go by the clocks.
