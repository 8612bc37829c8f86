# A sound ledger on a slow disk was taken for damaged

**Fixed.** WRONG

**Found by** `TestACrowdEnrolsUpToTheLimit`, at a load of over 300 on 32 cores.

**How it showed.** A coordinator logged `the ledger is damaged: in the database, page 61 does not begin where its parent says`, and answered nobody until it had another's copy. A lone one would have waited for its organiser.

**Cause,** by reading. While a scrub is overdue, the database is verified without etcd's help, and so without a snapshot. bbolt reuses a version's pages once it has committed the next, so a slow look reads pages of two versions. Damage was believed the third time, and on a slow machine all three looks are slow.

**Fix.** A look that finds damage reads the file's head again, and counts only if that is the same. A member whose locks a damaged page holds commits nothing, so that case is found as before.

**Test.** `TestADatabaseThatIsWrittenToUnderASlowLookIsNotDamaged`.
