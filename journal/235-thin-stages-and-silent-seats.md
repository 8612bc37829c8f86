# Thin stages and silent seats

The change is commit `cb93cebd`. It was taken out for a time, and came back as the fix of [a bug](bugs/a-slow-downlink-empties-its-stage.md). Its gain was measured on the planner alone: no run of 640 peers has had it.

**Problem.** In [`commonweal-640-tenth`](208-cruising-on-a-slow-line.md), two plans left a stage 2 and 5 of its 80 members. That set the run's p99.

**Cause.** We gave the planner 640 such peers in eight even stages, and changed one figure of one peer.

| That peer | The smallest stage | Moves |
| --- | --- | --- |
| An uplink of 0.7, 0.3 or 0.05 Mbit/s | 80 | 0 |
| Silent, or 60 times as likely to die | 80 | 0 |
| **A downlink of 0.3 Mbit/s** | **2 or 3** | 88 or 89 |

A death makes every member download the result again, so the stage with the slowest downlink is safest with few members. Emptying one stage of eight
was charged 3.6% for unevenness, which that gain exceeds. Our [earlier guess](206-four-times-the-volunteers.md), a stage without slow peers, was wrong.

**Choice.** Without microbatches, a stage's gradients are as many as its members. So a step's cost is now multiplied by how far the smallest stage is below
three quarters of the mean. With 320 peers, and that downlink at 0.05, 0.3 or 0.7 Mbit/s, six plans had all left the stage 3 of its 40. Now four leave it 30, and two 40.
So the planner still thins such a stage as far as it may. We did not try a narrower margin, within which chance departures would cause moves.

## The silent

A silent peer keeps its seat for 30 s, as it may only be restarting. Without microbatches it also counted as a worker for that long, so joiners went elsewhere.
The test has three stages of five. Three peers of one fall silent, and three others come.

| Each adds to the last | Joiners in that stage | Others moved |
| --- | --- | --- |
| Joiners are placed as if the silent were gone, as in a pipeline. | 1 to 3 | Yes |
| The silent count only where that evens the stages out. | The same | Yes |
| **A round is priced without them.** | 3 | None |

Beside a stage that lags far behind, joiners are still placed by the tolls, which know where they can sit.

## What we left

A stage whose peers are all silent gets others [after 10 s](bugs/a-dead-stage-waits-for-its-seats.md) if it has a state. Two cases still take 30 s, unless somebody joins.
Trainers without a state have the only weights. And a pipeline's step waits a deadline for a silent holder of its state anyway, so by reading an earlier plan would gain nothing with usual deadlines.
