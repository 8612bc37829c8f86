# DiLoCo reset what Prodigy had learnt when local steps were taken again

**Fixed.** WRONG

**Found by** the author of [the fix for starting points](a-starting-point-passes-for-master-weights.md), with real optimizers.

**How it showed.** After an interrupted local step, the step size of Prodigy or D-Adaptation fell from 0.07 or 0.5 to its first value, 0.0001, and stayed there. That peer went on to hand in nearly no change, at its full weight.

**Cause.** To take the scheduler back, every entry of the optimizer's groups was put back. Those classes keep their estimates there, and the sums in their state then no longer fit.

**Fix.** Only the rate is put back, and whatever a step of the scheduler has changed.

**Tests.** Python: `test_local_steps_that_are_taken_again_rewind_only_what_the_scheduler_has_set`.

**Cost.** None.

**What failed.** Nothing.
