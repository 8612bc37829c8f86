# A follower's two snapshots, noted out of order, passed for damage

**Fixed.** HANG

**Found by** the review of `394f3b0`.

A follower notes its own snapshot and its leader's from different goroutines. If the older was noted last, the log
seemed to have a gap after a crash. That used up the one bad disk that the ledger allows for.

**Fix.** The newest snapshot counts. It is noted again before the member resumes, because etcd starts from the last.

**Test.** `TestSnapshotsThatWereNotedOutOfOrderAreNoDamage` writes such a log by hand. The race itself was not staged. It cost nothing.

**Attacked** by somebody else: read for a crash between the two notes of a resumption, and found nothing.
