# An old ledger ordered its old code

**Found by** a model testing `recover` from outside.

**It showed** as volunteers that ended their trainers and ran replaced code. One that knew it to be disowned exited.

**Cause.** Sessions and the bundles' service did not ask whether the ledger was old.

**Fix.** A ledger in doubt tells no controls, and marks its answer. A volunteer that has run before then starts its peer without code, so that it can testify. One of 0.3.0 still sets the old code up first, but does not run it.

**Test.** `TestALedgerInDoubtHasNoCodeSetUp`, and `TestARestoredLedgerOnlyListensUntilItIsRecovered`.

**Cost.** None.
