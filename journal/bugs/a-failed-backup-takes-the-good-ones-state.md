# A backup that failed took the last good one's state

**Fixed.** LOSS

**Found by** a tester of [the check of first weights](backup-of-damaged-first-weights.md), on real processes.

**How it showed.** `backup` failed, and said that it should replace no other. The archive then deleted the state of the backup before.

**Cause.** It replaced that one's entry in the controls before it checked the first weights. So it did before its warning that the run had gone on too fast.

**Fix.** That entry is replaced last, and only if nothing has failed or warned.

**Test.** `TestABackupThatFailsLeavesTheLastOneItsState`. The case of the warning was found by reading, and has no test.

**Cost.** The archive keeps nothing for a backup that has failed.
