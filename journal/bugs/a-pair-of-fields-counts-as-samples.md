# In Lightning, a pair of fields counted as two samples

**Fixed.** MINOR

**Found by** a tester of [the fix for short batches](a-short-batch-weighs-as-a-full-one.md).

**How it showed.** With a stream of inputs and labels of equal rank, and a `batch_size` of 2, a last batch of one sample weighed 2.

**Cause.** The list of two fields was taken for a list of two samples.

**Fix.** A stream's batch that is a list of tensors, from torch's own collator, is a list of fields.

**Tests.** Python: `test_nor_the_number_of_its_fields`.

**Cost.** None.

**What failed.** With another collator, or a nested list, the shape still fitted two counts, until [a later fix](a-batchs-shape-has-two-counts.md).
