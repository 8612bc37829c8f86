# In Lightning, a batch whose shape fits two counts could weigh by the wrong one

**Fixed.** WRONG

**Found by** the author of [the fix for short batches](a-short-batch-weighs-as-a-full-one.md). A test then showed it.

**How it showed.** A collator kept 3 of 7 sequences, each of 7 tokens and as many labels. The batch weighed 7. A stream's batch of 7 sequences of 3 tokens, with time first, weighed 3.
A filtered or last batch weighed as a full one if it had a list of `batch_size` like fields.

**Cause.** Lightning does not say how many samples a batch has, so its shape and its loader decided. But three sequences of 7 tokens and seven of 3 with time first are the same tensor.

**Fix.** The collator is asked. At the first batch that does not plainly begin with the loader's count, it is given two and then three copies of a sample, or different samples if it drops copies. Whichever length is then 2 and 3 counts the samples of every batch.
If none is, and the batch's tensors fit two counts, it is declined with the remedy. torch's own collator is known, and is not asked.

**Tests.** Python: `test_nor_of_a_batch_that_was_filtered`, and the two after it.

**Cost.** Once for each such loader, 8 samples are read and 18 small batches are collated and transferred. A stream that cannot begin again [loses those samples](the-collators-trial-eats-samples.md).

**What failed.** Always the first dimension [failed](lightning-counts-channels.md), and so did always the loader's count. To decline every batch with two counts would refuse lists of images, and short sequences with time first.

**Left.** A batch that has no length for its samples, as when they are joined end to end, weighs by its first dimension, as the guide says.
