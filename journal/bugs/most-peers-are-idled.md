# A wave of newcomers had most of a pipeline idled

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** After 20 newcomers joined 20 peers, a plan idled 24, where the documents allow half.

**Cause.** Untried newcomers were idled beside the slow, but not counted against the bound.

**Fix.** All who would be idled count.

**Test.** `TestAWaveOfNewcomersDoesNotIdleMostPeers`.

**Cost.** During such a wave nobody is idled, so steps wait for the slow uplinks until the newcomers have been probed.
