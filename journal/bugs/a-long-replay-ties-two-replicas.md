# Two replicas that round differently tie for good after one was long alone

**Fixed.** HANG

**Found by** the simulator, in `ties --heavy` 610000888 and `ties` 610016481.

**How it showed.** The last settled checkpoint was 46 steps old, and the later ones rested on one machine. Both replayed from there, rounding added up beyond the tolerance, and every step aborted.

**Cause.** A nearer checkpoint ends such a tie, but none was written behind the newest record, even if that was not settled.

**Fix.** In a tie that recurs, the next attempt is halfway from the last settled checkpoint. It may be written behind unsettled ones, if it rests on two keys or the archive.

**Test.** `TestTwoThatRoundDifferentlyAgreeAgainAfterOneWasLongAlone`.

**Cost.** None.
