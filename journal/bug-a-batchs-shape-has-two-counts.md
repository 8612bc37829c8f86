# In Lightning, a batch whose shape fits two counts can weigh by the wrong one

**Open.** WRONG

**Found by** the author of [the fix for short batches](bug-a-short-batch-weighs-as-a-full-one.md). A test then showed it.

**How it shows.** A collator keeps 3 of 7 sequences, each of 7 tokens and as many labels. The batch weighs 7. And a stream's batch of 7 sequences of 3 tokens, with time first, weighs 3.
A stream's short last batch weighs as a full one if it has a list of `batch_size` like fields, nested or from a collator of its own.

**Cause.** Lightning does not say how many samples a batch has, so its shape and its loader decide.

**Why no rule is right.** Three sequences of 7 tokens and seven of 3 with time first are the same tensor, from loaders of the same `batch_size`. Always the first dimension [failed](bug-lightning-counts-channels.md), and so did always the loader's count.

**Test.** Python: the case `sequences` of `test_nor_of_a_batch_that_was_filtered`, marked as expected to fail.
