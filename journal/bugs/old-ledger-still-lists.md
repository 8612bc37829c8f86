# A ledger that was known to be old was still listed, and backed up, as if it were current

**Fixed.** WRONG

**Found by** a reviewer of [an earlier fix](lone-old-disk-carries-on.md).

**Cause.** Only the peers' calls asked whether the ledger was [old](lone-old-disk-carries-on.md). The organiser's socket did not.

**Fix.** `receipts`, `plans` and `contributions` fail with what the ledger lacks. `backup` saves it, since it may be the best that there is, and then fails, so that a script keeps its earlier backup.

**Test.** `TestALedgerThatIsKnownToBeOldIsNotPassedOffAsCurrent`. **Cost.** One optional field in `/status`.
