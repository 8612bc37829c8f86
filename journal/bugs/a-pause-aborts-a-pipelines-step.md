# A peer that is paused amid its microbatches aborts a pipeline's step

**Open.** MINOR

**Found by** the audit: `guests-pipeline`, step 25.

**How it shows.** The trainers take no repeats. One peer is silent for over 4 s and comes back within the step, which then aborts in every stage. Its death would not have done that.

**Cause.** Its neighbours have given up microbatches that it has counted, and [a step whose stages differ so is refused](paused-machine-splits-the-stages.md).

**Why it stays.** To drop that peer instead would commit the very difference that the abort is there to prevent. Its probation doubles each time, so one key aborts few steps.

**What failed.** Nothing was built.

**Test.** `TestAPausedPeerCostsAPipelineWithoutRepeatsNoStep` is expected to fail.
