# A restart between two steps let the next commit split

**Fixed.** WRONG

**Found by** a model testing the core from outside.

**How it showed.** With a trainer's restart in the other stage, 48 microbatches against 47 committed.

**Cause.** The peer was barred for a life that had ended before the step, and a bar excused any difference.

**Fix.** Only lives from the step's beginning count, and a bar excuses nothing. See [the rule](../330-one-batch-for-all-stages.md).

**Tests.** `TestAStepAbortsIfItsStagesCountDifferentMicrobatches`.

**Cost.** None.
