# An idle peer's running statistics are taken if no worker has saved that step

**Open.** WRONG

**Found by** the author of [that fix](bug-export-has-untrained-statistics.md), by reading. A test then showed it on real processes.

**How it showed.** One worker does not save, and two idle peers do. The export has the right weights, and batch norm's statistics as they were before step 1.

**Cause.** Statistics do not follow from the results, and any sound state of a step will do for an archive or a joiner.

**Test.** Python: `test_an_export_has_trained_statistics_though_no_worker_has_saved_its_step`, marked as expected to fail.

**Left.** To prefer a worker's state was tried, and mends only the case in which there is one. To wait for one would leave the weights unsaved. [Averaging the statistics](51-all-that-a-state-holds.md) would end it, but changes the vector of every such run, and has not been tried.
