# A backup of a kept folder held another ledger

**Fixed.** WRONG

**How it showed.** A run was restored at its old address, and the old folder was kept. `backup` of that folder said `Saved`, but the file held the restored run's ledger, which ended 32 steps earlier.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** Whoever answered at the folder's address was taken to run in the folder.

**Fix.** `backup` asks that address only while a coordinator holds the folder's lock. Otherwise it reads the disk, and says so.

**Test.** `TestABackupOfAKeptFolderIsNotThatOfWhoeverHasItsAddress`.

**Cost.** Whoever cannot open the lock for writing gets what the disk holds, with that warning, even while the coordinator runs.
