# Three seeds with states failed

**Fixed.** STUCK, or an export that is behind. No step was lost.

**Found by** [a sweep](../133-simulating-checkpoints.md#sweeps) of the simulator.

| Story and seed | How it showed | Cause | The rule now |
| --- | --- | --- | --- |
| `archive` 7100428 | The run ended with step 8, and its last checkpoint was of step 6. | A plan moved all three who saved each step just after the last, and the trainers who stayed ended without a word. | Those who save are drawn among those whom the newest plan leaves in the stage. |
| `states --heavy` 7100505 | The same, with steps 88 and 62. | The archive audited a checkpoint of one computation, and so gave up trusting the settled one before. No replay may begin with the first kind. | It moves its trust only to a checkpoint that anybody may load. |
| `states --target` 7100668 | The run stayed at step 2. | The only holder of a stage's first weights claimed them and garbled them. They gave way only if nobody claimed them. | First weights that are not fixed also give way once most of the stage's trainers have been stuck for 20 s, unless an archive has them. |

**Test.** `TestSeedsThatHaveFoundFaultsOfCheckpointsPass`.
