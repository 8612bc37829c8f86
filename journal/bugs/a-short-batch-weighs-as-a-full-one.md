# In Lightning, a short batch weighed as much as a full one

**Fixed.** WRONG

**Found by** a tester of [the fix for lists of images](lightning-counts-channels.md), which caused it.

**How it showed.** With images of 32 by 32 and batches of 32, a stream's last batch of one sample weighed 32. So did a batch that its collator had filtered.

**Cause.** The loader's count was believed if any dimension in the batch had that length.

**Fix.** It must be a first dimension, or the length of a list of like items. Or it is the second dimension of every tensor, and the batch cannot be a stream's last.

**Tests.** Python: `test_but_takes_no_other_dimension_of_a_streams_last_batch_for_them`, `test_nor_of_a_batch_that_was_filtered`.

**Cost.** A stream's batch that has time first, and is shorter in time than the loader's count, weighs by its time again.

**What failed.** Some shapes fit two counts, which [a later fix](a-batchs-shape-has-two-counts.md) tells apart.
