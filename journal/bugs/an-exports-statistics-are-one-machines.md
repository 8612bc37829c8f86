# An export's running statistics are one machine's

**Open.** WRONG

**Found by** a model reading [the project's records](export-has-untrained-statistics.md) (K41).

**How it shows.** They are not averaged, so a checkpoint has its author's, or the archive's estimate.

**Not tried yet.** Average them with the gradient, which changes the vector's layout.

**Test.** None.
