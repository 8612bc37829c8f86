# A batch that Lightning skipped had weight

**Fixed.** WRONG

**Found by** a review of the Python client. A test then showed it.

**How it showed.** A `training_step` returned `None`. That batch's samples still counted, so a gradient of nothing diluted the others'.

**Cause.** Samples were counted as a batch began.

**Fix.** They are counted at its backward pass.

**Tests.** Python: `test_a_batch_that_lightning_skips_has_no_weight`.

**Cost.** None.
