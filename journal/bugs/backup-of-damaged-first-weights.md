# A backup of damaged first weights was passed off as good

**Fixed.** LOSS

**Found by** a tester of the operator's tools, by reading. The test below then showed it.

**How it showed.** With one bit flipped in `first-weights.safetensors`, `backup` said "Saved". It could then replace the last backup that had a sound copy.

**Cause.** [The file was added to backups](first-weights-in-no-backup.md) as it was. Only a coordinator that served it checked it.

**Fix.** `backup` checks the file against the digest in the ledger that it has just saved. If they differ it keeps the backup, whose ledger is sound, but fails, and says what to do.
That is more than a message: it exits with an error, and the archive keeps the last backup's state. Nothing can mend the file, so no other outcome is right. It [now checks the backup's own bytes](backup-is-not-read-back.md).

**Test.** `TestABackupOfDamagedFirstWeightsIsNotPassedOffAsGood`.

**Cost.** Where a folder has first weights, `backup` reads them twice, and for a moment needs room for the database beside the backup.
