# An edition with a new `global_batch` stalled the run

**Fixed.** CRASH

**Found by** a model testing editions from outside.

Every trainer was refused: "its vector has 8520 values in place of 328". A global batch averages two figures with the gradients, and a vector's length cannot change.

**The fix.** A new data-parallel run always leaves room for them, unless it has `--values`. In a run without that room, the refusal names `global_batch`. The author of an edition now fits its vector to the run's too: it had taken a stage without settings for one without a recipe.

**Test.** `test_an_edition_may_bring_a_global_batch_or_drop_it`.

**Cost.** 8,192 more values in a vector, or 32 KiB.
