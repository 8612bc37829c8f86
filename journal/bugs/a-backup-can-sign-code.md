# A backup can sign code for every volunteer

**Open.** LEAK

**Found by** a reading of the threat model (K64).

**Cause.** One key signs certificates and code, and a restore needs it for the former.

**In part fixed.** An archive no longer needs that key (`TestANameOrAnInviteMeansOneThing`). [316](../316-who-can-sign-code.md) says what backups would take.

**Test.** `TestABackupCannotSignCode`, marked as expected to fail.
