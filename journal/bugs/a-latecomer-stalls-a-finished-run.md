# A latecomer stalls a finished run

**Fixed.** MINOR

**Found by** a model that followed the manual through a whole run.

**How it showed.** One volunteer came after the last step of a pipeline with overlap, and left. `status` then said `stalled`, for good, and asked for more volunteers.

**Cause.** The step after the last was open, and aborted so that the latecomer could have a seat. `finished` went by the last receipt's members, and an abort has none.

**Fix.** It goes by the last commit. The abort remains, and the latecomer still waits up to a deadline for it.

**Tests.** `TestARunStaysFinishedThroughAnAbortButNotThroughACommitOrARewind`, and a case of `TestVerdicts`.

**Cost.** None.
