# Passes that were repeated for another stage's repair were never judged

**Fixed.** WRONG

**Found by** a model testing pipelines from outside.

**How it showed.** A stage had its verdict, and waited for another's repair. One of its replicas repeated passes for that on wrong weights, and said so. The step committed.

**Cause.** The workers' states were judged only on the way to a stage's verdict, and no vote was taken after it.

**Fix.** [The warrant judges them](../1010-two-computers-bear-the-weights-out.md), also just before the receipts are written.

**Test.** `TestWeightsThatChangeAfterTheirStagesVerdictSpoilTheStep`.

**Cost.** Such a step aborts.
