# After a restore no state was old enough to go on from

**Fixed.** LOSS

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** A run was restored from a backup of a few steps before. Peers and the archive had only later states, so no trainer could catch up.

**Cause.** Nothing that keeps states knew of backups.

**Fix.** `backup` stores each stage's steps from before and after it in the controls. Archives keep their newest state up to the first, and all that they have up to the second, until the next backup.

**Test.** `TestARunGoesOnFromTheArchiveAfterItsLastBackupIsRestored`.

**Cost.** One state and up to 32 results more of each stage in the archive, and one new plan for each backup. Protocol: a field in the controls and in the archive's advice.
Only the last backup is served, and only one of a coordinator that runs: `backup` says if no archive could be told. A run without an archive still needs the organiser's own copy.

**Attacked** by somebody else: a backup is from before its own entry in the controls, so once it was restored the archive deleted its state, and it could not be restored again.
`restore` now writes that entry, and the test restores twice.

The entry was made only after the backup, so [a slow one could miss its state](a-slow-backup-misses-its-state.md).
