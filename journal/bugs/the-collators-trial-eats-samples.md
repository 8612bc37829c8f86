# In Lightning, a stream that cannot begin again loses 8 samples

**Fixed.** MINOR

**Found by** a tester of [the fix for batches with two counts](a-batchs-shape-has-two-counts.md), which caused it.

**How it shows.** A dataset holds its iterator, as of a queue or an open file, and the loader has a collator of the script's own. Once, 8 samples are read and never trained on. Every weight is right.

**Cause.** The collator is tried on samples, and a callback sees only collated batches, so it reads some itself.

**What failed.** To give the samples back, or to see the loader's own, takes the private iterator of a running loader, in its workers too.

**Fix.** The trial is deleted: [a script with its own collator says how to count](fields-pass-for-samples.md).

**Test.** Python: `test_unless_the_script_counts_it_and_then_a_stream_that_cannot_begin_again_loses_nothing`.
