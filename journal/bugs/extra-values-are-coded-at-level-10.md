# Until a stored run speaks protocol 11, its extra values are still coded

**Open.** WRONG ANSWER, in a coded run of 0.3.0, until its upgrade is complete.

**Found by** a model working out the coder's segments. No real model has shown it.

**How it shows.** If the last gradient has 32 zeros in every 48 values, for most of a chunk, the marks behind it come back as noise even at 4 bits. A client's own extra values have the noise of 4 bits.

**Cause.** Peers of 0.3.0 know no exact values, and a result has one rate.

**Tried.** [Sending all values whole](../1030-what-must-be-exact.md#while-the-run-is-at-level-10) is exact, but stopped a run on slow lines. It ends by itself once the level rises.

**Test.** `TestAtLevel10AMarkSurvivesAnyGradient`.
