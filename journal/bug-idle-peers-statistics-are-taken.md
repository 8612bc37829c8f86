# An idle peer's running statistics are taken if no worker has saved that step

**Open.** WRONG

**Found by** the author of [that fix](bug-export-has-untrained-statistics.md), by reading. A test then showed it on real processes.

**How it showed.** One worker does not save, and two idle peers do. The export has the right weights, and batch norm's statistics as they were before step 1.

**Cause.** Statistics do not follow from the results, and any sound state of a step will do for an archive or a joiner.

**Test.** Python: `test_an_export_has_trained_statistics_though_no_worker_has_saved_its_step`, marked as expected to fail.

**Left.** To prefer a worker's state was tried, and mends only the case in which there is one. To wait for one would leave the weights unsaved.

[Averaging the statistics](51-all-that-a-state-holds.md) was tried too, for torch's norm layers. Each value had a block of the coding to itself, as the marks have, and only peers that had not computed took the average.
That passed the marked test, and kept a frozen norm's variances from 1e-6 to 1e3. But values that count in no norm pass every check: one member of three that sent a variance of -1e9
gave the idle peer -5e8, and was not dropped. So any member could spoil every replaying peer's statistics in every step, which is worse. It also adds 128 values to the vector for each one.
It needs bounds that a replayer can check, which have not been tried.
