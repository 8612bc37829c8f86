# A backup of `394f3b0` stalled if it was restored after the upgrade

**Fixed.** LOSS

**Found by** a model testing checkpoints from outside, on real processes.

**How it showed.** The run was backed up with its archive 3 steps behind. Upgraded with `--history-gb 0`, the archive deleted the inherited states 31 and 33. The restored run stalled, and could not roll back (2 of 2).

**Cause.** That release told the ledger of no backup, so its states were only history.

**Fix.** The archive keeps the states that an older release has left, and the results up to that release's last step, until two backups are pinned.

**Test.** `TestAnOlderReleasesFilesStayForABackupThatItNeverPinned`.

**Cost.** Those few states lie outside `--history-gb` until then.
