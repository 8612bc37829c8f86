# Recovery needed four times the ledger in memory

**Fixed.** CRASH

**Found by** the review of `394f3b0`.

A founder that started alone, and a stopped member that was asked for its database, read the whole file into memory.
The collector then let three times as much garbage pile up.

**Fix.** Both stream from the file. If the member starts meanwhile, the copy is broken off, and the caller asks the running member.

With a full ledger of 640 volunteers, the peak fell from 1,027 to 166 MB after a restore, and from 970 to 143 MB after an outage.

**Test.** `TestRecoveryDoesNotHoldTheLedgerInMemory`.

**Cost.** After an outage, a copy may have to begin again once.

**Attacked** by somebody else: the proof passes again. Read what a start or a replacement does to a copy under way, and found nothing.
