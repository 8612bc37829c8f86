# Buffers that resize, begin as NaN or are sparse crashed a trainer

**Fixed.** CRASH

**Found by** a tester of the clients, on real processes.

**How it showed.** Quantisation-aware training failed in its first batch, and a buffer that was NaN until it was set gave the error for weights that keep changing. By then the recipe was the run's. A sparse buffer gave torch's own error.

**Cause.** A buffer was taken to be dense, to have its final shape, and to be NaN only by mishap.

**Fix.** A sparse tensor, and an observer of torch's that has no shape yet, are declined before the recipe is given, with what to do. A running statistic that is NaN as the model is wrapped may be saved so.

**Tests.** Python: `test_but_one_that_the_script_has_made_so_is_a_mark` and the two after it.

**Cost.** A mishap that makes such a marked buffer NaN again is not noticed.

**Left.** A home-made buffer that changes its shape cannot be known beforehand. Give it `persistent=False`.
