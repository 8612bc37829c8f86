# A peer that died before its upload took its share from one stage only

**Fixed.** WRONG

**Found by** the lab, in `real-job-160`.

**How it showed.** One stage committed 1,285 of 2,000 microbatches, and the others all (K21, W3).

**Cause.** It was allowed, for speed. So was a loss of up to 15% once all was dealt.

**Fix.** Any loss is dealt again while the microbatches last. After that, the step aborts. See [the rule](../330-one-batch-for-all-stages.md).

**Tests.** `TestAStepAbortsIfItsStagesCountDifferentMicrobatches` and `TestEvenASlowPeersDeathIsMendedOnceAllIsDealt`. The lab and the audit compare the stages by the trainers' records (W40).

**Cost.** One step for each such death, or two with overlap.
