# A pipeline's step commits on the old word of a dead archive

**Fixed.** LOSS

**Found by** the simulator, in 9 of some 3,700 seeds, once [its judge asked whether the archive's copy is still there](../370-stricter-judges.md).

**How it showed.** A stage of one had deposited its result, and waited for the other stages. The archive died. Six seconds later the step was written as deposited, with one disk that answered.

**Cause.** Before the write, the members' disks were asked about again, but the archive's was not.

**Fix.** The verdict is withdrawn unless an archive has said within 3 s that it has the result.

**Test.** `TestAPipelinesStepIsNotWrittenOnTheOldWordOfADeadArchive`.

**Cost.** Such a step waits for the archive, and aborts if it stays away.
