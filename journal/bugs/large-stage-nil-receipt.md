# One report crashed the coordinator of a large stage

**Fixed.** CRASH

**Found by** the review of `394f3b0`.

**How it showed.** Before a stage of over 256 had decided a step, a report with an empty progress and no step made the leader panic.

**Cause.** The getters of a missing receipt give zeros, so that peer seemed to await it, and an excerpt was cut from nothing.

**Fix.** Nobody awaits a receipt that does not exist.

**Test.** `TestProgressBeforeALargeStagesFirstReceipt`.

**Cost.** None.
