# A pipeline can pause for a joiner that it does not need

**Fixed.** PROMISE

**Found by** the simulator.

**How it shows.** In `training --heavy --target` 706005533, stage 2 pauses before step 5. The judge allows that only after a step that had under three members and left somebody out.

**Cause.** The joiner had earned its respite in stage 0, and kept it when a plan moved it to stage 2.

**Fix.** A move ends a peer's respites.

**Test.** `TestStormsCostNoMoreTimeThanTheyMust`.
