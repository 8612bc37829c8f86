# A NaN in most trainers' batches holds a step until its deadline, and aborts it

**Open.** PROMISE

**Found by** [the differential test](../375-a-differential-test.md), in 5 of 5 draws that were picked for three trainers, frequent NaNs and no fault.

**How it shows.** Two of three trainers have a NaN in the same step, and there is no global batch. All three wait for the deadline, by default two minutes. The step then aborts, and the third's sound batch is not trained on. The weights stay right.

**Cause.** A peer refuses a gradient with a NaN, and is dropped. Under half of the voters are left. With a global batch the client checks each batch first, and hands in a weight of 0, which counts as an answer.

**Fix to try.** Check every batch in that way.

**Test.** `test_most_trainers_nans_cost_the_others_no_step` in `python/tests/test_differential.py`, marked as expected to fail.
