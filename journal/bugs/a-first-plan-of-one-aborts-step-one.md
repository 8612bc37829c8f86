# A pipeline's first step can abort while its peers are still joining

**Fixed.** MINOR

**Found by** a model rerunning a test of failovers on real processes, once.

**How it showed.** The first plan had one peer for two stages. Step 1 aborted 0.2 s later, as "the stage had no peers that could train". Step 2 had a new plan, and committed.

**Cause.** The dealer began the step under a plan that left a stage empty. The plan that filled it could then hold only from step 2.

**Fix.** No step begins under such a plan, and a new leader does not take one for begun.

**Test.** `TestAPipelinesFirstStepWaitsForAPeerInEachStage`. It was not rerun on real processes, where it had shown once.
