# A copy from a far holder crawled beside dead ones

**Fixed.** MINOR

**Found by** the work on [a joiner on a trickle](a-joiner-on-a-trickle-misses-its-told-deadline.md), in the member's own tests.

**How it showed.** A copy from a holder 300 ms away took 3.6 s, and 77 s if six dead holders were listed too. Two could be enough.

**Cause.** What a copy may have on its way follows its rate, and was divided among the holders that it asks, dead ones too. The live one's share was then too small for the rate ever to grow.

**Fix.** A holder that was passed over for its silence three times in a row has no share until it gives a chunk. That copy now takes 12 s.

**Tests.** `TestACopyFromAFarHolderDoesNotCrawlBesideDeadOnes`. It was not tried on real processes.

**Cost.** If silent holders all answer at once, up to six times as much is on its way for a moment.

**What failed.** Taking the share away at the first silence. On lines that stall for 2 or 3 s, a copy then took up to 40% longer, with three times the queue. With three, all 80 such cases of slow and stalling lines are as they were.
