# A pipeline that has rolled back is offered a second rollback, which goes too far

**Open.** LOSS: only after every volunteer of a stage has lost its disk, and on the organiser's word

**Found by** the simulator's sweep: `disks` 9410566015. No real run has shown it.

**How it shows.** One stage's volunteers lose their disks twice, and the archive's disk damages a file. The organiser gives up steps 8 to 13. The other stage recomputes step 7, but this one's peers load nothing.
Five seconds later the organiser is offered step 0 and takes it, though the judge finds that every stage can still make step 1. No weights become wrong.

**Cause.** It was not traced. The first offer seems to have named a step that the stage could not make, and three of its four peers had come from the other stage, as where [results are listed for the wrong stage](bug-a-restarted-peer-mislabels-its-results.md).
A plan had also just moved the stage's last own peer out of it.

**What failed.** Nothing was tried: it was found too late.

**Test.** `TestASecondRollbackGoesNoFurtherThanItMust` is expected to fail.
