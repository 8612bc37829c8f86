# The simulator's judge expects too much of a stage whose state was lost

**Fixed.** A false alarm of the simulator

| Seed | How it shows | Cause |
| --- | --- | --- |
| `states` 8200292 | The story never ends. | The faults destroy every copy of a stage's first weights. The end waits for that stage's peers, while the simulated organiser gives up no steps once the end has begun. |
| `states --heavy --target` 8004136, at `c66c2df7` | A sound peer is said to be dropped without cause. | It was stranded until the organiser accepted a checkpoint. The judge wants it in a step that commits 43 ms after that is stored. |
| `states --heavy --target` 8104263 | The judge wanted two copies of an old file that the organiser had just accepted. | By reading, as no build repeats it: an acceptance stores an old record again, and makes or deletes no copy. `checkDisks` holds that to the rule for a new checkpoint in fair weather. |

**Fix.** A ruin is excused during the end as before it, and an accepted record has until the run is mended to reach its disks. Nothing was changed for the second seed, which now takes another course.

**Tests.** `TestAStoryEndsThoughAStageHasLostItsFirstWeights`, and `states --target` 401006415.
