# Newcomers began a restored run anew

**Found by** a model testing `recover` from outside.

**It showed** with a backup from before any volunteer: step 1 committed a second time.

**Cause.** Nothing stored that a recovery was due, and the roll was empty.

**Fix.** A ledger in doubt enrols nobody, and `recover` does not succeed before some witness has called.

**Test.** `TestARestoredLedgerOnlyListensUntilItIsRecovered`.

**Cost.** A run that never had a peer needs `--without-absent`.
