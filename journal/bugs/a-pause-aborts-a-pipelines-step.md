# A peer that was paused amid its microbatches aborted a pipeline's step

**Fixed.** PROMISE

**Found by** the audit: `guests-pipeline`, step 25.

**How it showed.** The trainers took no repeats. One peer was silent for over 4 s and came back within the step, which then aborted (K93).

**Cause.** Its neighbours had given up microbatches that it went on to count.

**Fix.** They give them up only when the dealer bars it, or ends the microbatches. See [the rule](../330-one-batch-for-all-stages.md).

**Tests.** `TestAPeerThatIsBackWithinTheStepLeavesAllStagesWithTheSameMicrobatches`, which now allows no loss. It replaces the marked test, whose script stated the very loss that no longer happens.

**Cost.** Without repeats, a death costs a deadline and its step.
