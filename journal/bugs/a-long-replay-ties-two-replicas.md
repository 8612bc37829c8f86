# Two replicas that round differently tie for good after one was long alone

**Open.** HANG

**Found by** the simulator, in `ties --heavy` 610000888.

**How it shows.** The last settled checkpoint is 46 steps old, and the later ones rest on one machine. Both replay from there, rounding adds up beyond the tolerance, and every step aborts.
The receipts name the ways out: a third replica, or the organiser's word.

**Cause.** A nearer checkpoint would end it, but none is written behind the newest record, even if that is not settled.

**Not tried yet.** Let `retryStep` count from the last settled record, and a sound record be written behind unsettled ones.

**Test.** `TestTwoThatRoundDifferentlyAgreeAgainAfterOneWasLongAlone` is expected to fail.
