# Steps waited for the archive where that made no third disk

**Fixed.** PROMISE

**Found by** a reviewer of [the deposits](three-disks-can-be-one.md), by reading.

**How it showed.** No step was to wait for the archive. Yet every step of three members did, though it was on three disks already, so a slow archive set the pace of a stage of the size that we advise.
And an archive whose disk hung in a sync went on reporting, and knew of no trouble. It held every step of two members until the deadline, and of one until the last call.

**Fix.** Only a step of one or two members waits. The archive's report counts the work that it has done, and no step waits for one that has done none since an earlier step did.

**Tests.** `TestNoArchiveCanMakeAStepAbort`, `TestAnArchiveThatHangsHoldsUpOneStepOnly`. The test of deposits and the simulator's rule had demanded the wait of three members too. The test now forbids it.

**Cost.** Protocol: a field in the archive's report. A stage of three that loses all its disks at once loses the step that the archive had yet to copy, as a larger stage does.

**What stays, as the cost of the deposits.** A step of one or two members cannot both be on one more disk when it is confirmed, and not wait for that disk. Time may be lost, and data may not, so it waits.
The wait ends before the hard end, whatever the archive says or does, and the step then commits without it. Only the run's token can start an archive, and a volunteer's report cannot pass for one's.
That a lone member may wait past the deadline is [an open bug](lone-member-waits-past-the-deadline.md).

**The changed tests were checked** by somebody else, and accepted. The wait of three members that they had demanded broke the promise that no step waits for the archive, and kept none: such a step commits only once all three have it on disk,
and a step was always to be lost if all its holders are. For one and two members the test and `checkDeposit` demand what they did, and the test fails if two no longer wait, or if three do.
Of the other changes to tests, the export's keep every assertion and only say in their setup that the stages are no pipeline, and the judge's excuse for a marked copy and the test of a slow backup are stricter.
