# A pipeline's step commits on the old word of a dead archive

**Fixed.** LOSS

**Found by** a model reading the conductor, after [a stricter judge](../370-stricter-judges.md) raised false alarms there. No seed has shown it.

**How it showed.** On the scripted conductor, a stage of one had deposited its result, and waited for the other stages. The archive died, and the verdict stood, with one disk that answered.
The step commits if the other stages need no archive.

**Cause.** While a verdict waited, the members' disks were asked about again, but the archive's was not.

**Fix.** The verdict is withdrawn unless an archive has said within 3 s that it has the result.

**Test.** `TestAVerdictThatWaitsIsWithdrawnWhenTheArchiveOfItsDepositIsGone`.

**Cost.** Such a step waits for the archive, and aborts if it stays away.
