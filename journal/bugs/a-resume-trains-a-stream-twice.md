# A resume repeated every sample since its checkpoint

**Fixed.** WRONG

**Found by** a model testing the frameworks from outside.

A `Trainer` was killed 9 steps after its checkpoint. Those 9 samples were then in the model twice, as the weights were the run's and the place the checkpoint's.

**The fix.** The place is kept in the peer's folder, by the run's committed steps ([the design](../341-a-streams-place.md)).

**Tests.** `test_a_half_saved_checkpoint_is_passed_over_and_an_older_one_repeats_nothing`, `test_a_place_is_that_of_the_steps_in_the_model`.

**Cost.** One small write to disk for each step of the optimizer. A restart reads the samples that it skips.
