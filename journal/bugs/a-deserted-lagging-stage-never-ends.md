# A lagging stage that has lost all its members can keep a run from ending

**Refuted.** HANG

**Found by** the simulator.

**How it shows.** In `archive` 703002446, stage 1 stands at step 8 with only silent members, while its new peer's plan begins at step 11. The run has not ended 162 s after its last round opened.

**Cause.** The simulator. Faults had destroyed every copy of that stage's step 1. The conductor showed the loss and offered the rollback, but the simulated organiser answered no loss once the last round had opened.

**Fix.** It now answers those of stages that have yet to decide that round, and the run ends.

**Test.** `TestStormsCostNoMoreTimeThanTheyMust`.
