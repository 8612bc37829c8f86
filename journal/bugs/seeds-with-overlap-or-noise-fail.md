# Two kinds of seed fail with overlap or a bound on the noise

**Open.** MINOR

**Found by** the simulator, in [a review](../184-breaking-overlap-and-the-coders.md). None shows a wrong result or a loss.

| Seeds | How it shows | Cause |
| --- | --- | --- |
| `ties --ahead` 5046 | A replica that rounds differently is refused, and steps abort. | Another stage's replica gets every update wrong, so no checkpoint is made for some 50 steps, and nothing has the first reload. |
| `ties --ahead` 5033, `states --ahead --noise --heavy` 6133 | No checkpoint comes within the judge's 90 s. | Steps are so slow that the run has only reached step 8 by then. The judge now waits for the announced step, and 5033 passes. |

Two more have no test. In `idling --ahead --noise` 406, a woken peer is paused as it catches up, and is left out as overlap's rule has it, which the judge does not know. In `training --ahead --noise` 345, the first step's microbatches take over 30 s, which was not traced.
Nor were `hangs --ahead` 7075 and 7188, `ties --ahead` 7035, 7085, 7097, 7145 and 7173, or `states --heavy --target` 8105160 and 8105175. In 7188 the judge seems to count on a trainer that is lost for good. The others only lose time.

Three from [a later sweep](../228-breaking-editions.md#fresh-seeds) have no test either, and all have `--heavy --ahead`:

- In `disks --noise` 91001744, the judge counts on a peer that is woken after the run's last step.
- In `states --editions` 92000408, it blames a plan for taking over microbatches that an abort had voided.
- In `disks --editions` 92000448, an archive that lags gets a step wrong, cannot replay it, and pauses the run twice. The judge excuses only the first.

Another kind, in which a member sent a part again (`averaging --noise` 5031, 5088, 5110 and 5196), [is fixed](../154-the-shortest-round.md#what-went-wrong).

**What failed.** Nothing was built for these two.

**Test.** None is marked. With [the new step](../670-judging-the-new-step.md), 40 retakes of the fresh seed 56 below show no straggler, and `TestPipelinesThatOnceStoodStillGoOn` has it. Its cause has a marked test of its own. None shows the two first kinds now. Seed 5046 has taken another course since members and disks are counted apart, and passes. Its cause was not touched.
Thirteen more of the seeds above were told again, and pass: all with `--ahead` but 5033. So did 351 fresh ones of `ties`, `hangs`, `idling --noise` and `training --noise`, all with `--ahead`.

Of 900 more with overlap, from 470000000, five fail:

| Seeds | Cause |
| --- | --- |
| `states --ahead --noise --heavy` 56 | An owner on a slow link loses its slices 2 s past the deadline, and [is then waited for](a-straggler-passes-for-a-repair.md). |
| The same, 49, 63 and 105 | A stage waits for its archive. In the two that were read, most of its peers had just left, and the judge still counted their disks. |
| `hangs --ahead` 87 | One trainer is left with 80 microbatches, which at the last step's pace take longer than the judge's 30 s. |

With `--deep`, `training --ahead` 41 and `hangs --ahead` 49 outlast the judge's limits, and have no test. [The third step was not seen to be their cause](../1140-a-third-open-step.md#the-judges).
