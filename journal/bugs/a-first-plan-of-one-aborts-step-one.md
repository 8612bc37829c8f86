# A pipeline's first step can abort while its peers are still joining

**Open.** MINOR

**Found by** a model rerunning a test of failovers on real processes, once.

**How it showed.** The first plan had one peer for two stages. Step 1 aborted 0.2 s later, as "the stage had no peers that could train". Step 2 had a new plan, and committed.

**Cause.** Not traced.

**Test.** None.
