# A state's claimed size took gigabytes of memory

**Fixed.** CRASH

**Found by** the review of `394f3b0`.

**How it showed.** A key reported a state of 1 TB and sent nothing. The archive and each joiner took 2.4 GB for it, again and again.

**Cause.** A fingerprint was allocated, and hashed, for the whole claimed size at once.

**Fix.** It grows by pages as chunks arrive, and is hashed when it is whole. A fetch takes no chunk beyond those that it has asked for, so scattered
chunks open no pages. After a restart, only those chunks of a half-fetched file are read that have a checksum.

**Tests.** `TestACopyTakesNoMemoryForWhatIsOnlyClaimed` and `TestAHalfFetchedFileIsReadOnlyWhereItWasWritten`.

**Cost.** None seen. Digests are the same.

**Attacked** by somebody else: the fix was read for kills, full disks and older folders, and its first proof passes.
