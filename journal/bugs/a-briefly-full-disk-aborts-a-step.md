# A disk that is full for a moment can abort a step

**Fixed.** MINOR

**Found by** the simulator.

**How it shows.** In `averaging` 880345, one disk is full, and a second is so for 0.17 s. Step 1 aborts 0.13 s into that, which the judge counts as avoidable.

**Cause.** The step aborts as soon as every member's sync has failed. To wait would not help, as a member never syncs that file again: a second sync can succeed without the bytes. It has to write a new file.

**Fix.** [The round makes one more attempt after 1 s](../908-a-stage-of-two.md#a-disk-that-is-full-for-a-moment).

**Test.** `TestADiskThatIsFullForAMomentAbortsNoStep`.
