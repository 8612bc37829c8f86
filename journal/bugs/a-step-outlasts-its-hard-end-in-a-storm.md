# A step can stay undecided long after its hard end

**Open.** PROMISE

**Found by** the simulator.

**How it shows.** In `states --heavy --target` 700005421, step 3 of stage 0 is undecided after 46 s with a leader. Its hard end is at 11 s.

**Cause.** Not traced.

**Test.** Expected to fail: `TestStormsCostNoMoreTimeThanTheyMust`.
