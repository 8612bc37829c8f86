# The archive deleted the results that would have checked a stage's first volunteer

**Fixed.** WRONG

**Found by** a tester of [the fix that keeps such results](archive-drops-the-way-back.md), on real processes.

**How it showed.** A stage's first volunteer trained alone, had one mishap, and went at step 45. The next could not recompute from the first weights, and was given the wrong state.

**Cause.** The archive kept the results since its last agreed state, and did not count the first weights as one.

**Fix.** It does now, in a run with sketches, and keeps their file and the results from step 1 for the same 128 steps. It also [skips none of them](archive-skips-the-way-back.md).

**Test.** `TestTheResultsFromTheFirstWeightsStayWhileAReplicaHasAlwaysBeenAlone`.

**Cost.** Until two replicas agree, the archive's disk has the first weights and up to 128 results. States of 256 MiB or more are exempt.
