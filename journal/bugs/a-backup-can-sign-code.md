# A backup can sign code for every volunteer

**Open.** LEAK

**Found by** a reading of the threat model (K64).

**Cause.** One key signs certificates and code, and a restore needs it for the former.

**In part fixed.** An archive no longer needs that key (`TestANameOrAnInviteMeansOneThing`). [316](../316-who-can-sign-code.md) says what backups would take.

**No fix keeps the documented commands.** `restore` takes only the backup, and `publish` only the folder that it makes. Whoever has the backup can run both. So a fix needs a second secret, which the organiser must keep elsewhere and give to one of them.

**Test.** `TestABackupCannotSignCode`, marked as expected to fail.
