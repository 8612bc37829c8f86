# A NaN in most trainers' batches holds a step until its deadline, and aborts it

**Fixed.** PROMISE

**Found by** [the differential test](../375-a-differential-test.md), in 5 of 5 draws that were picked for three trainers, frequent NaNs and no fault.

**How it showed.** Two of three trainers have a NaN in the same step, and there is no global batch. All three wait for the deadline, by default two minutes. The step then aborts, and the third's sound batch is not trained on. The weights stay right.

**Cause.** A peer refuses a gradient with a NaN, and is dropped. Under half of the voters are left. With a global batch the client checks each batch first, and hands in a weight of 0, which counts as an answer.

**Fix.** A voter whose own peer has refused its input counts as present. That gives nobody a new power, as it could have handed in a weight of 0. A hand-in that the conductor rejects, as absurd or diverged, still counts as missing. Pipelines go by their microbatches, as before.
Having the client hand in a weight of 0 was not built: the receipt would no longer name the NaN, and every step would read its gradient once more.

**Test.** `test_most_trainers_nans_cost_the_others_no_step` in `python/tests/test_differential.py`, whose step aborted before. The simulator's judge has the rule too: it failed 2 of 413 seeds before the fix, and none of 435 after.

**Cost.** While most trainers have NaNs, steps commit with the few that have none. The receipts name the others.
