# Three coordinators waited only 10 s for witnesses if one of them was up a minute ago

**Fixed.** LOSS

**Found by** a model checking [the proof for two old images](two-bad-disks.md) (K3).

**How it showed.** Two of three came back on images, and the third had missed their last steps. If it was only cut off, or any of the three looked under a minute old, those steps were decided again while their witnesses were away.

**Cause.** A young disk passed for a fresh one. And each coordinator called the roll only when it started, so one that had run on could lead at once.

**Fix.** [One rule for one coordinator and for several](../420-a-roll-call-for-each-era.md). Whenever the ledger resumes from disks, every coordinator calls the roll, running or not.
That ends on the memory of all their machines, on over half of each stage's voters, or on the organiser's word. What those cannot show is [the same for any number of coordinators](lone-old-disk-carries-on.md).

**What failed.** The lone coordinator's test of a reboot is not enough, as the third machine has not rebooted.

**Tests.** `TestThreeYoungImagesWaitForMostOfEachStage`, `TestACoordinatorThatHasRunOnCallsTheRollWithTwoThatHaveRebooted`, `TestThreeOldDisksThatAreVouchedForAreNoticedByTheirMachines`, and for the cost `TestThreeCoordinatorsWhoseMachinesRememberNeedNoWitnesses`.

**Cost.** If two of three were down together, any machine has rebooted, and half of a stage never returns, the run needs `--up-to-date`. A third that has run on drops its connections once.
