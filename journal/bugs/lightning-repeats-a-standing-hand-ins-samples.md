# Lightning trains the samples of a standing hand-in again

**Fixed.** WRONG

**Found by** a model that tried to break the fixes to the streams' places, on real processes.

**How it shows.** With local steps, a trainer was restarted while its hand-in stood. 6 to 9 of that step's 10 samples were trained twice. `transformers.Trainer` was not tried.

**Cause.** Batches were skipped only at the start, and the place moves once more when that step ends. A step that ended just after the new trainer had caught up was not seen to have stood at all, in `Trainer` too.

**Fix.** The bookmark is asked about every batch ([the design](../355-one-reader-of-streams.md)), and a step that has ended meanwhile counts as standing.

**Test.** `test_the_samples_of_a_step_that_ends_as_its_trainer_restarts_are_not_trained_again`.

**Cost.** If that step ended without the hand-in, its samples are skipped.
