# In Lightning, a list of images weighed as much as an image has channels

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** Batches of 2 and 14 images, collated as tuples, both had a weight of 3. The update was 109% off that of one process.

**Cause.** The weight was Lightning's guess for its logs: the first dimension of the first tensor.

**Fix.** It is the loader's count for that batch, if [the batch bears that out](a-short-batch-weighs-as-a-full-one.md). Otherwise it is still the guess.

**Tests.** Python: `test_lightning_counts_the_samples_of_a_batch_that_does_not_begin_with_them`.

**Cost.** None.

**Left.** A loader with no `batch_size`, or several loaders, must put the samples along the first dimension of the first tensor.
