# A slice can go to a key that may not own

**Refuted.** MINOR

**Found by** the simulator.

**How it shows.** In `states --guard --heavy --target` 714001083, a schedule gives the whole vector to a forger's former key, which it also lists as silent.

**Cause.** The judge. No slice was given: that key was a reserve, and died after the result was whole. A layout then stays, as it does for a dead member.

**Fix.** The judge lets a silent reserve stay named, but only in the very layout and attempt that it served in.

**Test.** `TestStormsCostNoMoreTimeThanTheyMust`.
