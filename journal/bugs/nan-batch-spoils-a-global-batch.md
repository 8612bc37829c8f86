# One NaN spoilt all the batches that a peer had gathered

**Fixed.** PROMISE

**Found by** a model that compared real trainers and peers with one PyTorch process.

**How it showed.** With a NaN in one batch of 40, and 50 gathered, none of 8 steps committed.

**Cause.** `Gatherer._add` summed it unchecked.

**Fix.** It checks each batch's norm first, and leaves a bad one out with its weight and loss.

**Test.** `test_a_nan_spoils_only_its_own_batch_of_a_global_one`, in `test_odd_steps.py`.

**Cost.** One more reading of the gradient, and one wait for the GPU, in each batch.
