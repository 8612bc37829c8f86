# A step of four members committed on one disk as a paused member woke

**Fixed.** PROMISE

**Found by** a model running storms from outside, in a run with no archive.

**How it showed.** Three of four members were paused after their uploads. One woke past the deadline, and 0.1 s later the step committed without its disk.

**Cause.** Only the count of lost members held the commit back. The one that woke was no longer lost, but its download passed for too slow at once, so its disk was not needed either.

**Fix.** With under three disks and no archive's copy, half of the members must be there and hold the result.

**Test.** `TestAMemberThatWakesWithoutTheResultLetsNoStepOfFourCommitOnOneDisk`.

**The same elsewhere.** In `states --heavy` 714001481 all peers lost power, and two keepers' silence passed for slow disks, which are not waited for. Only a keeper's own reports now show its disk to be slow (`TestAKeepersSilenceIsNoSignOfASlowDisk`).

**Cost.** Such a step waits for slow downloads if most of its members have them, for half a deadline from when its result was made, and then aborts.
