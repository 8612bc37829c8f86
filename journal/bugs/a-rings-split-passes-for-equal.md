# A ring's stages counted 48, 47 and 46 microbatches, and passed for equal

**Fixed.** WRONG

**Found by** a model testing the core from outside.

**How it showed.** A pause of 5 s between a loss and its backward pass.

**Cause.** Only weights were compared, and the first stage's is the mean of its two counts.

**Fix.** Sets are compared, and a ring's losses are one of their own. See [the rule](../330-one-batch-for-all-stages.md).

**Tests.** `TestAStepAbortsIfItsStagesCountDifferentMicrobatches` and `TestAPauseOfAStagesOnlyPeerCostsNoMicrobatch`.

**Cost.** About a byte for each microbatch in reports and records.
