# For a backup that was made in a tie, the archive kept the faulty state and deleted the true one

**Fixed.** LOSS

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The organiser backed a stalled run up, and then ended the tie. Restored, the run could only go back to its first weights.

**Cause.** [The way to a backup](no-state-for-a-restore.md) began with the newest state before it, though the tie had taken that back.

**Fix.** It begins with the newest that no tie has taken back, and that does not rest on a revoked key's word. That is worked out anew with each advice, so a later tie moves it too.

**Test.** `TestTheWayToABackupBeginsWithAStateThatStillCounts`.

**Cost.** The archive then keeps the doubted states as well, and the results since the earlier one.
