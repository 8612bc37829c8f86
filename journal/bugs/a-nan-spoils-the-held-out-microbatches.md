# A NaN in one microbatch lost a step's held-out ones

**Fixed.** WRONG

**Found** by a model testing the PyTorch clients from outside.

**It showed** in a stage with a batch norm, as three lost microbatches for one.

**Cause.** The pass had put the NaN into the running statistics, with which the held-out ones were evaluated.

**Fix.** A running statistic that a pass leaves not finite gets its value back.

**Test.** `test_a_nan_leaves_the_statistics_with_which_held_out_microbatches_are_evaluated`.

**Cost.** Two small copies for each batch norm in a pass, and no wait for the device.
