# A lagging stage that has lost all its members can keep a run from ending

**Open.** HANG

**Found by** the simulator.

**How it shows.** In `archive` 703002446, stage 1 stands at step 8 with only silent members, while its new peer's plan begins at step 11. The run has not ended 162 s after its last round opened.

**Cause.** Not traced.

**Test.** Expected to fail: `TestStormsCostNoMoreTimeThanTheyMust`.
