# A slow backup of a fast run always failed

**Fixed.** PROMISE

**Found by** a model playing an organiser's week from outside.

**How it showed.** With steps of 0.1 s and a ledger of 240 MB, each backup said that the archive was behind, which it was not.

**Cause.** The first guess was the reservation of 32 steps. But the archive kept the backup's results, and forgot their receipts two checkpoints later, so it no longer reported the way.

**Fix.** A shelf keeps the receipts of every way that it holds.

**Tests.** `TestTheWaysToTheLastTwoBackupsStayAndAreReported`.

**Cost.** A few dozen receipts in memory.
