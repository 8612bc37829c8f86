# A stage whose trainers all hang holds a step up

**Fixed.** MINOR

**Found by** [the sweep of the new step](../670-judging-the-new-step.md#the-sweep).

**How it showed.** The simulator allows 30 s for a step's microbatches. With `hangs --ahead` from seed 6700000, 26 seeds of 300 failed. No result was wrong.

**Cause.** A hung trainer that still said that it was alive counted as its stage's trainer. So the step had its patience, which went by that trainer's falling rate, and came to ten deadlines.

**Fix.** [A stage whose trainers are all overdue has none](../750-one-fault-no-abort.md#the-failing-seeds), and has one deadline.

A spare that has had no task is not known to hang, and each was tried in turn for half of the step's patience: 6700208. With [one clock](../1110-one-clock.md), a fence restarts nothing, so the step ends a deadline after its last move, or 20 s if that is longer.

**Test.** `TestAStageWhoseLastTrainerHangsHoldsNoStepUp`, `TestALoneWorkerThatHangsWithItsSumHasADeadline` and `TestAWedgedLastWorkerHoldsAStepForADeadline`.
