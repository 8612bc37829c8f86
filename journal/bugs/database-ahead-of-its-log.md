# A database that was ahead of its log passed for damage

**Fixed.** HANG

**Found by** the review of `394f3b0`.

A follower applies confirmed entries while it writes them to its log. A full disk can refuse the log and not the database.

**Fix.** Such a database stands for a snapshot, and the log is continued from there. To tell it from a damaged index,
it must hold the log's last transaction and a later one. A lone coordinator always writes its log first, so there it is still damage.

**Test.** `TestADatabaseThatIsAheadOfItsLogIsNoDamage`.

**Cost.** One more verification before a member resumes. If no transaction shows that it is ahead, the copy still counts
as damaged: it is set aside, and replaced by another coordinator's.

**Attacked** by somebody else: a follower's database was put ahead of a log without any transaction, and all three were stopped. It counted as damaged, and the run came back by itself with every receipt. By reading, others can copy such a member's log only once it has resumed.
