# Recovery needed four times the ledger in memory

**Fixed.** CRASH

A founder that started alone, and a stopped member that was asked for its database, read the whole file into memory.
The collector then let three times as much garbage pile up.

**Fix.** Both stream from the file. If the member starts meanwhile, the copy is broken off, and the caller asks the running member.

**Test.** `TestRecoveryDoesNotHoldTheLedgerInMemory`.

**Cost.** After an outage, a copy may have to begin again once.
