# One step past a scheduler's end cost the steps before it

**Fixed.** LOSS

**Found by** a model trying ordinary slips from outside.

**How it showed.** Step 28 of a `OneCycleLR` of 27 committed. Every trainer crashed on it at each start, and steps 17 to 27 could be neither exported nor gone back to.

**Cause.** The scheduler was stepped only after the commit, and `rewind` took only checkpoints.

**Fix.** A replica rehearses the scheduler's step before it hands in, and raises if that fails. For any other update that cannot be applied, [`rewind` takes any step whose results are kept](../305-a-rewind-in-two-words.md).

**Tests.** `test_a_step_past_the_schedules_end_does_not_commit`, `TestARewindRefusesARottenCheckpointAndTakesAStepThatHasNone`.

**Cost.** The scheduler steps three times for each update, not twice.
