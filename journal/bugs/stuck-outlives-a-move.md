# A peer that had been stuck in one stage let a stranger's state into another

**Fixed.** WRONG, SECURITY

**Found by** the simulator's sweep: `lies` 1799218719517.

**How it showed.** The members of two stages lost their disks. A newcomer was stuck at step 6 of one, was moved, and loaded step 6 of the other. The archive then took the forged state of a key that had never trained.

**Cause.** A peer stayed stuck until its trainer named another step, whatever the stage. A stranger's state is the last resort of a stage that cannot go on, and this one seemed not to.

**Fix.** Another stage ends that too.

**Tests.** `TestAPeerThatWasStuckInOneStageIsNotStuckAtTheSameStepOfAnother`, `TestAPeerThatWasStuckInItsLastStageLetsNoStrangersStateIn`.

**Cost.** None.
