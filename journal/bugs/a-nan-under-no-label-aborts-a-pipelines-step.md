# A NaN where no label counts aborts a pipeline's step

**Fixed.** PROMISE

**Found by** [the differential test](../375-a-differential-test.md), with seed 944599746.

**How it showed.** One row of one microbatch had a NaN, and all its labels were ignored. The step aborted in every stage, with five sound microbatches. The weights stayed right.

**Cause.** Only the loss was checked, and it was finite. The backward pass multiplied the NaN by 0, and added that to the step's sums.

**Fix.** The stage with the loss also leaves out a microbatch whose activations came with a NaN.
A NaN that first arises within that stage and misses the loss, or in a backward pass, still aborts its step. Later stages may have added the microbatch by then, and one process would lose that step too.

**Test.** `test_so_is_one_with_a_nan_that_the_loss_does_not_see` in `python/tests/test_odd_microbatches.py`.

**Cost.** That stage reads its input once more, which was not timed. A model that passes NaNs on purpose to that stage, in a tensor that needs a gradient, loses those microbatches, with a warning.
