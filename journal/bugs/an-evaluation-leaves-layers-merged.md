# A held-out microbatch left a layer as its `eval` had made it

**Fixed.** WRONG

**Found by** a review of the Python client. A test then showed it.

**How it showed.** A layer that merges or caches something in `eval`, and undoes it in `train`, stayed so for the microbatches that followed.

**Cause.** The evaluation called `eval`, but then only set the `training` flags back.

**Fix.** It calls each layer's own `train` with the mode that it had.

**Tests.** Python: `test_an_evaluation_ends_by_each_layers_own_train_and_leaves_frozen_ones_frozen`.

**Cost.** None.
