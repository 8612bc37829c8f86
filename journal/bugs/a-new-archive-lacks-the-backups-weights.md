# A new archive never copied the last backup's weights

**Fixed.** LOSS

**Found by** a model moving an archive to another machine, on real processes.

**How it showed.** A second archive ran beside the first, and `status` was `healthy`. Once the first was gone, the backup could be restored, but nobody had its state. A damaged copy was not fetched from the other archive either.

**Cause.** A backup's steps told an archive what to keep, and never what to fetch.

**Fix.** An archive that lacks the way to one of the last two backups is sent to those that have it. `status` names each archive that lacks the last one's.
Its shelf keeps only those results: to lower its safe step would keep all later ones too, for as long as the copy failed.

**Limits.** An archive that is stopped does not wait for that copy, and keeps its folder. Results whose receipts the ledger has pruned cannot be copied, so that takes a new backup.

**Test.** `TestANewArchiveCopiesTheWayToTheLastBackup`.
