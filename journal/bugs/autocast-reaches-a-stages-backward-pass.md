# Autocast reached a stage's backward pass

**Fixed.** WRONG

**Found by** a model that compared a pipeline on real processes with one PyTorch process.

**How it showed.** With `step` under autocast, as the guide asks, a head that opts out for its precision got gradients that were off by 39%.

**Cause.** `Passes._back` ran under the caller's autocast, which a plain loop leaves before `backward`.

**Fix.** Autocast is off around every backward pass. A forward pass that is computed again still has it.

**Test.** `test_a_layer_that_opts_out_of_autocast_goes_back_in_float32`, in `test_odd_microbatches.py`.

**Cost.** None.
