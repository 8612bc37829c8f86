# A backup from just before an upgrade lost its weights

**Fixed.** LOSS

**Found by** a model testing the operator's tools from outside.

**How it showed.** It was restored 60 steps later, beside an archive with `--history-gb 0`, and no step committed.

**Cause.** The upgraded run made a checkpoint of the backup's step, so the archive let the older release's files go. The restored ledger names no such checkpoint.

**Fix.** The archive is told the older release's last step. For a backup up to there it keeps that release's own model, and the results since.

**Tests.** `TestAnOlderReleasesBackupKeepsThatReleasesFilesBesideACheckpointOfItsStep`.

**Cost.** One more model on the archive's disk, until two more backups are made.
