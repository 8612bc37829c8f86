# In Lightning, a list of images was declined for its channels

**Fixed.** CRASH

**Found by** a tester of [the fix for batches with two counts](a-batchs-shape-has-two-counts.md), which caused it.

**How it showed.** A detection loader whose dataset is keyed by IDs ended `fit` at its first batch: "this batch may have 4 samples or 3".

**Cause.** The collator's trial reads the samples 0 to 7, which were not there. The first image's 3 channels then passed for a second count.

**Fix.** A batch with a list of the loader's count is not declined. It weighs that count, as before that fix.

**Tests.** Python: `test_but_not_a_list_of_images_whose_channels_are_fewer`.

**Cost.** Where the trial fails, [like fields can again pass for samples](fields-pass-for-samples.md).

**What failed.** Nothing.
