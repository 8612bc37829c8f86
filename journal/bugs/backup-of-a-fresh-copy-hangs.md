# The backup of a coordinator that had stopped just after copying the ledger never ended

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** In a test of another bug. `backup` on such a folder waited for ever, and said nothing.

**Cause.** It replays the log until etcd has applied the last entry. A fresh copy has no entry after its snapshot, and etcd then counts none as applied.

**Fix.** The snapshot counts. It costs nothing.

**Test.** `TestAFolderThatWasStoppedJustAfterItsCopyCanBeBackedUp`.
