# An upgraded trainer was refused by a run with batch norm

**Fixed.** STUCK

**Found by** a tester of [the fix for idle peers' statistics](idle-peers-statistics-are-taken.md), which caused it.

**How it showed.** A run that an older release had begun told each upgraded trainer that "its vector has 1184 values in place of 928".

**Cause.** The statistics made the vector longer, and its length is in the recipe.

**Fix.** A trainer does without them if the run's vector has just the length that it would then have.

**Tests.** Python: `test_a_run_that_was_begun_without_room_for_statistics_goes_on`.

**Cost.** In such a run, an idle peer saves its own statistics, as before.

**What failed.** Nothing.
