# A backup that lost its last answer said to rely on the one before, which had lost its weights

**Fixed.** LOSS

**Found by** a tester of the operator's tools, by reading. The test below then showed it.

**How it showed.** The ledger stores the change that has the archive keep a new backup's steps in place of the last one's, and the answer is lost. `backup` failed, and said to let its file replace no other.
Whoever threw that file away had only a backup whose states the archive then deleted.

**Cause.** A write with no answer was taken for one that had not happened.

**Fix.** `backup` repeats that write for 10 s. If it still has no answer, it says that either backup may be the one with weights, and to keep both.

**Tests.** `TestABackupWhoseLastAnswerIsLostAsksAgain`, `TestABackupWhoseLastWriteIsNeverAnsweredSaysToKeepBoth`.

**Cost.** A backup that others have overtaken says so 10 s later.

**A `backup` that is killed just after that write** can say nothing (K19). So the archive now keeps the ways to the last two backups, at the cost of one more model on its disk.
`TestTheBackupBeforeTheLastStaysPinnedThoughAWriteIsRepeated` and `TestTheWaysToTheLastTwoBackupsStayAndAreReported` show it.
