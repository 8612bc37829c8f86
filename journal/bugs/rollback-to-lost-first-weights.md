# A stage rolled back to first weights that nobody had

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** A newcomer's own first weights were refused, its peer reported a trainer stuck at step 0, and with an empty archive the stage gave up every step.

**Fix.** A trainer with other first weights has no position. A rollback goes only to a state that somebody who answers can make, and never to step 0 unasked.
A stuck trainer's error no longer advises starting an archive.

**Tests.** `TestATrainerWithOtherFirstWeightsHasNoState`, `TestAStuckTrainerIsToldToAskTheOrganiser`, `TestNoRollbackIsOfferedWhileAnArchiveReadsItsDiskOrToAStateThatNobodyHas`.

**Attacked** by somebody else: [weights that had given way still passed for the first](other-first-weights-hide-a-loss.md) on a disk.
