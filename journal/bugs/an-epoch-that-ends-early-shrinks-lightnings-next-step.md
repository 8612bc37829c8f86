# An epoch that ended amid an accumulation shrank Lightning's next step

**Fixed.** WRONG

**Found by** a model testing the connectors from outside.

**How it showed.** With `accumulate_grad_batches=4`, an epoch ended after 7 batches, as a stream was shorter than its `__len__` or a hook returned -1. The next update was 4/7 of plain Lightning's, and had a weight of 14 for 8 samples.

**Cause.** Lightning zeroes the unfinished sum, but the callback began its counts anew only at a step.

**Fix.** It also does whenever Lightning zeroes the gradients. `Trainer` counts each step's batches as it fetches them, and has no such gap.

**Test.** `test_an_accumulation_that_lightning_throws_away_weighs_nothing`.

**Cost.** None.
