# A pipeline's first step can abort while its peers are still joining

**Open.** MINOR

**Found by** a model rerunning a test of failovers on real processes, once.

**How it showed.** The first plan had one peer for two stages. Step 1 aborted 0.2 s later, as "the stage had no peers that could train". Step 2 had a new plan, and committed.

**Cause.** The first plan leaves a stage empty, and `skipToPlan` aborts its step to reach the plan that fills it. The simulator shows it when three peers come 3 s after the first.

**Test.** `TestAPipelinesFirstStepWaitsForAPeerInEachStage` is expected to fail.
