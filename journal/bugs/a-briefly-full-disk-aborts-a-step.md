# A disk that is full for a moment can abort a step

**Open.** MINOR

**Found by** the simulator.

**How it shows.** In `averaging` 880345, one disk is full, and a second is so for 0.17 s. Step 1 aborts 0.13 s into that, which the judge counts as avoidable.

**Cause.** The step seems to abort as soon as no member has room, with no wait for room to come back.

**Test.** Expected to fail: `TestADiskThatIsFullForAMomentAbortsNoStep`.
