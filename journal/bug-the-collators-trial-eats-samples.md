# In Lightning, a stream that cannot begin again loses 8 samples

**Open.** MINOR

**Found by** a tester of [the fix for batches with two counts](bug-a-batchs-shape-has-two-counts.md), which caused it.

**How it shows.** A dataset holds its iterator, as of a queue or an open file, and the loader has a collator of the script's own. Once, 8 samples are read and never trained on. Every weight is right.

**Cause.** The collator is tried on samples, and a callback sees only collated batches, so it reads some itself.

**What failed.** No fix was built. To give the samples back, or to see the loader's own, takes the private iterator of a running loader, in its workers too.

**Why the trial stays.** The old bug was worse. Without the trial, a stream's every batch with time first can have a wrong weight or be declined. With it, 8 samples are lost once.

**Test.** Python: `test_a_stream_that_cannot_begin_again_loses_no_samples_to_that`, marked as expected to fail.
