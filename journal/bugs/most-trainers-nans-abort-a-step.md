# A NaN in most trainers' batches aborts a step

**Open.** PROMISE

**Found by** [the differential test](../375-a-differential-test.md), in 5 of 5 draws that were picked for three trainers, frequent NaNs and no fault.

**How it showed.** Two of three trainers have a NaN in the same step, and there is no global batch. All three wait for the deadline, by default two minutes. The step then aborts, and the third's sound batch is not trained on. The weights stay right.

**Cause.** A peer refuses a gradient with a NaN, and is dropped. Under half of the voters are left. With a global batch the client checks each batch first, and hands in a weight of 0, which counts as an answer.

**Tried, and taken back** (`04ad0800`). A voter whose own peer had refused its input counted as present. But a peer also refuses a short or unreadable file, so one member of eight could again commit alone.

**Tried, and taken back** (`ef949e9a`). The PyTorch wrapper handed in a weight of 0 after the refusal. A model testing that found [two wrong answers](a-weight-of-zero-frees-a-quick-key.md), which any weight of 0 could cause, and which are fixed.
The abort stays all the same. NaNs in most batches suggest bad data, and the guard has nothing to compare the last gradient with.

**The wait is fixed.** The step aborts once most voters' inputs have stood refused for 3 s, in which a trainer may bring another: `TestAStepWhoseVotersAreMostlyRefusedDoesNotWaitForItsDeadline`.

**Test.** `test_most_trainers_nans_cost_the_others_no_step`, marked as expected to fail.
