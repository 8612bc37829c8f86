# Three coordinators wait only 10 s for witnesses if one of them was up a minute ago

**Open.** LOSS

**Found by** a model checking [the proof for two old images](two-bad-disks.md) (K3).

**How it shows.** Two of three come back on images, and the third has missed their last steps. If it was only cut off, or any of the three looks under a minute old, those steps are decided again while their witnesses are away. A lone coordinator would wait for over half of the voters.

**Cause.** Each coordinator calls the roll by itself, and only when it starts. The first that ends it lets all go on.

**What was tried.** The lone coordinator's test of age now holds for three. Its test of a reboot does not carry over: the third machine has not rebooted, so it would still go on.
A fix needs a roll for each term, which waits unless a majority of the coordinators prove their disks. That was not built.

**Test.** `TestThreeYoungImagesWaitForMostOfEachStage` is expected to fail.
