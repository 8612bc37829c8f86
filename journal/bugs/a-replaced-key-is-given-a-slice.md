# A slice can go to a key that may not own

**Open.** MINOR

**Found by** the simulator.

**How it shows.** In `states --guard --heavy --target` 714001083, a schedule gives the whole vector to a forger's former key, which it also lists as silent.

**Cause.** Not traced. The key was replaced under a second earlier, so the judge may ask more than the conductor can know.

**Test.** Expected to fail: `TestStormsCostNoMoreTimeThanTheyMust`.
