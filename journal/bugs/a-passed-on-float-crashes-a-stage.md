# A float that was only passed on crashed the stage that used it

**Fixed.** CRASH

**Found by** a model that compared a pipeline on real processes with one PyTorch process.

**How it showed.** `seconds // 60` raised "derivative for aten::floor_divide is not implemented".

**Cause.** A stage asked for the gradient of every float that it received.

**Fix.** The sender marks the outputs that are outside its graph. A pass without a graph goes by the stage's last one with a graph, and is checked when it is computed again.

**Test.** `test_a_float_that_is_only_passed_on_needs_no_derivative`, in `test_odd_microbatches.py`.

**Cost.** A stage whose outputs are constant only in some microbatches loses those of one step, and then keeps all its graphs.
