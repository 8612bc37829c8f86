# A lone coordinator on an old disk dealt the same samples again

**Fixed.** WRONG

**Found by** a reviewer of [an earlier fix](deals-collapse.md).

A trainer was given the numbers 0 to 9 twice.

**Cause.** No [testimony](lone-old-disk-carries-on.md) spoke of deals. And a request for a deal showed none at all, so even a disk that lacked steps dealt until a conductor had heard a report.

**Fix.** A deal comes with a testimony, which the peer files before its trainer is told. A request for one shows all that the peer has, and is answered only if the ledger lacks none of it.

**Test.** `TestAnOldDiskDealsNoSampleAgain`.

**Cost.** One small synced write for each deal, and some 30 bytes more in a report. A disk that lacks only a deal now stops the run too. As with steps, nothing can tell while all who saw it are away.
