# A second archive ended the first one's audit

**Fixed.** PROMISE

**Found by** two models, testing the core and the operator's tools from outside.

**How it showed.** One of two computing archives was away for 108 steps, and then recomputed none of them.

**Cause.** One number said how far the archives had come, and whichever answered set it.

**Fix.** Each has its own, and results are held back for the hindmost.

**Test.** `TestResultsAreHeldBackForEachOfTwoArchives`.

**Cost.** Results also stay for an archive that was replaced, until it has missed 1,000 steps or 2 GiB.
