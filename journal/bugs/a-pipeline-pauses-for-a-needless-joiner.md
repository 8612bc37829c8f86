# A pipeline can pause for a joiner that it does not need

**Open.** PROMISE

**Found by** the simulator.

**How it shows.** In `training --heavy --target` 706005533, stage 2 pauses before step 5. The judge allows that only after a step that had under three members and left somebody out.

**Cause.** Not traced.

**Test.** Expected to fail: `TestStormsCostNoMoreTimeThanTheyMust`.
