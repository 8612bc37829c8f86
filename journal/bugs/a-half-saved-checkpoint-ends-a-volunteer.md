# A stop amid a `Trainer`'s save ended the volunteer for good

**Fixed.** CRASH

**Found by** a model testing the frameworks from outside.

A script that resumed from its last checkpoint failed at every start, on a folder that it did not need.

**The fix.** `train` passes over a checkpoint whose `trainer_state.json`, which is written last, is missing or torn. It takes the one before, or none. So `resume_from_checkpoint=True` also works at a first start.

**Test.** `test_a_half_saved_checkpoint_is_passed_over_and_an_older_one_repeats_nothing`.

**Cost.** None.
