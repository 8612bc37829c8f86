# Three seeds with states fail, and are not yet diagnosed

**Open.** STUCK, or an export that is behind

**Found by** [the last sweep](133-simulating-checkpoints.md#sweeps) of the simulator.

| Story and seed | What the judge says |
| --- | --- |
| `archive` 7100428 | The run has ended with step 8, and its last checkpoint is of step 6. |
| `states --heavy` 7100505 | The run has ended with step 88, and its last checkpoint is of step 62. |
| `states --target` 7100668 | 102 s after the last fault, the run is still at step 2. |

They may have three causes. The judge stops at the first broken rule, and none of these is about a wrong state.

**Test.** `TestSeedsWithStatesThatStillFail`.
