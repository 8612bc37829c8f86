# A backup whose reservation was pushed out could lose its last steps unawares

**Fixed.** LOSS

**Found by** a tester of [backups that are made at once](two-backups-at-once.md), by reading. The test below then showed it.

**How it showed.** Eight later reservations push a backup's out. If the last backup's steps overlap its first ones, that pin stayed, and `backup` succeeded, though nothing kept its last steps.

**Cause.** Only the beginning of what was kept was compared with the backup's steps.

**Fix.** So is its end, and `backup` then fails.

**Test.** `TestABackupWhoseReservationWasPushedOutIsToldThatItsLastStepsAreNotKept`.

**Cost.** None.
