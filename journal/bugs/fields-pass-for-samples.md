# In Lightning, a short batch's fields can pass for its samples

**Fixed.** WRONG

**Found by** the author of [the fix for lists of images](a-detection-batch-is-refused.md), by reading. A test then showed it.

**How it shows.** With a `batch_size` of 2, the script's collator keeps one sample, and gives a pair of like tensors. That batch weighs 2. It takes as many like fields as `batch_size`, a filtered batch or a stream's last, and a collator that [cannot be tried](a-batchs-shape-has-two-counts.md), as when the dataset has no samples 0 to 7.

**Cause.** Two fields of one sample and two images of one channel are the same list.

**What failed.** To decline such batches ended every `fit` on lists of images with such a dataset, which is far more common. To try the collator on the sampler's own keys would use up dealt samples.

**Fix.** Nothing is guessed from a shape any more. What the default collator has stacked is counted, and any other source of batches is declined before the first one, unless the script gives `samples=`.
That is decided from the loader and the hooks, so it cannot end a `fit` at some odd batch hours later.

**Cost.** A script with its own collator needs one more argument.

**Tests.** Python: `test_lightning_counts_what_the_default_collator_has_stacked` and `test_any_other_batch_is_declined`.
