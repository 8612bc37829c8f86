# A pause of 6 s committed 2 microbatches of 32

**Fixed.** WRONG

**Found by** a model testing the core from outside.

**How it showed.** A stage's only peer was paused under a deadline of 60 s. The step had the full learning rate, and dropped nobody.

**Cause.** The stage before gave up all that it held after 4 s, and only a bar led to a census.

**Fix.** A station gives nothing up for a neighbour's silence. Any loss leads to a census, and a step needs half of its batch. See [the rule](../330-one-batch-for-all-stages.md).

**Tests.** `TestAPauseOfAStagesOnlyPeerCostsNoMicrobatch` and `TestAStepAbortsIfItsStagesCountDifferentMicrobatches`.

**Cost.** A dead peer that nobody can replace is awaited for a deadline.
