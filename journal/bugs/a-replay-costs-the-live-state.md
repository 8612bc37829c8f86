# A replay through a rotten result cost the live state

**Fixed.** LOSS

**Found by** the simulator (K15).

**How it showed.** A replica gave its state up, and then found a result damaged that no other disk had.

**Cause.** It checked only that it had the files.

**Fix.** It reads them all against their digests first.

**Test.** `TestALiveStateIsKeptIfAResultHasRottedEverywhere`. The judge's `checkGivenUp` no longer excuses rot.

**Cost.** A replay reads its results twice.
