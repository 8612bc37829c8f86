# A backup can sign code for every volunteer

**Open.** LEAK

**Found by** a reading of the threat model (K64).

**Cause.** One key signs certificates and code, and a restore needs it for the former.

**In part fixed.** An archive no longer needs that key (`TestANameOrAnInviteMeansOneThing`). [316](../316-who-can-sign-code.md) says what backups would take.

**No fix keeps the documented commands.** `restore` takes only the backup, and `publish` only the folder that it makes. Whoever has the backup can run both. So a fix needs a second secret, which the organiser must keep elsewhere and give to one of them.

**Tried** on real processes, for ways that need no new format:

- **A backup without the key** cannot be restored. Nor could the key come from elsewhere: a lone coordinator, the default, has its only other copy on the disk that was lost. That would trade a leak for a loss.
- **A restore under a new key**, as `--trial` makes it. In 15 s the run's volunteer did not join, and it never would, as its invite pins the old key.

So it takes a passphrase or a second key, and so a new flag and another format. The file is written for its owner alone, and `backup` says what it holds.

**Test.** `TestABackupCannotSignCode`, marked as expected to fail.
