# An export's running statistics are one machine's

**Open.** WRONG

**Found by** a model reading [the project's records](export-has-untrained-statistics.md) (K41).

**How it shows.** They are not averaged, so a checkpoint has its author's, or the archive's estimate.

**Not tried yet.** Average them with the gradient. That changes the vector's layout, so only new runs could have it, and the guard's norms and the codec would have to leave them out. torch's DistributedDataParallel keeps one rank's too.

**Test.** `test_an_export_has_the_statistics_of_all_machines` is expected to fail.
