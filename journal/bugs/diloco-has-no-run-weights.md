# `DiLoCo` had no `run_weights`

**Fixed.** CRASH

**Found by** a model that compared real trainers and peers with one PyTorch process.

**How it showed.** The guide's way to evaluate with overlap raised `AttributeError`.

**Cause.** Only `Optimizer` had it.

**Fix.** `DiLoCo` swaps its starting point in, and then the run's weights.

**Test.** `test_the_runs_weights_can_be_read_amid_local_steps`, in `test_odd_steps.py`.

**Cost.** None.
