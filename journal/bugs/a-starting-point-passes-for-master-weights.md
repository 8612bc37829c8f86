# DiLoCo took an inner optimizer's starting point for master weights

**Fixed.** WRONG

**Found by** a tester of [the fix for master weights](inner-master-weights-undo-the-outer-step.md), which caused it, by reading. Real optimizers then showed it.

**How it showed.** With a warm-up from a rate of 0, four outer steps were 12% to 21% off a plain DiLoCo's with MADGRAD, and 87% with the Prodigy of `pytorch_optimizer`. Schedule-free AdamW was 9% off with no warm-up.

**Cause.** Whatever equalled the weights after the first local step was taken for a master copy, and was overwritten at the outer step. So does a starting point, if that step has moved nothing.

**Fix.** A copy must equal the weights after every local step.

**Tests.** Python: `test_but_a_starting_point_does_not_after_a_warm_up_from_0`.

**Cost.** An optimizer that has master weights compares them with the weights in each local step.

**What failed.** Nothing.
