# Placing for runs of microbatches

**The problem.** The model priced a bottleneck matching between stages, and the dealer that used it is gone. [The leader now deals runs](530-the-new-step.md), so a worker's neighbours are the two or three who stand abreast of it.
Stages were lined up by their sites' names, which are random. And one pair can now carry a third of a step, so that a path's cap bounds it.

## What changed

- A boundary is priced by the pairs that a deal makes: the root mean square of their times, and the time that the busiest path needs.
- The leader lines stages up along the planner's tour of the sites.
- With overlap the step follows the stages' bounds, by a norm of power 24. It was the mean of two stages' figures.
- Leads, by which slow uplinks handed in early, had no user left, and are deleted.
- A worker that has been silent for 8 s counts for nothing in a survey, which follows at once. That took 30 s. It keeps its seat as before.
- A stage that is short of replicas wakes the fastest downlink, and not the fastest uplink.

`real-job-32` was placed from rates that read up to 15% low, with no path known, in three seeds. The plans were then judged by the true links, and timed in the step's simulator of `825b2425`, which has no path caps.

| | Before | After | The best known |
| --- | --- | --- | --- |
| Distance of a microbatch's trip, ms | 603, 616, 632 | 524, 414, 328 | |
| What the busiest path needs, s | 9.8, 8.2, 8.9 | 6.9, 10.1, 5.9 | |
| The slowest stage's bound, s | 8.0, 7.6, 7.6 | 8.1, 8.0, 7.5 | 7.3 |
| Simulated step, s | 9.6, 9.6, 9.3 | 9.6, 9.8, 9.3 | |
| Predicted step, s | 11.7, 11.5, 11.4 | 9.8, 11.4, 9.9 | |

`roundsShare` went from 0.85 to 0.7 after that table. `swarmweave plan` takes 3.0 s of processor time for `real-job-640`, with its comparisons, where it took 4.6.

**Neighbours are a third nearer. The slowest bound is no better, which is a miss.** The bound counts 96% of a link, and the model 82%, which is nearer to [what a step gets](682-one-scheduler.md).
So the planner gives its weakest stage to slow GPUs, where the bound would give it to slow links. A path's cap counts only once the estimator has met it, which is why one seed still needs 10.1 s.

## No spare that holds a state

The real job uses all its fast lines, so a spare would be a line of 100 Mbit/s. By reckoning, its results would cost each stage 2% of its links, and it could take over 5%. That was not built: a dead worker's place is taken by its own stage, and then by a move, which needs a state of 2 GB.

I expected a woken slow line to do better without microbatches. The model has 9.9 s with it at work and 10.1 s as a spare, or 11.3 and 11.1 s if its downlink is slow too. Its download is what costs, so the rule for spares stays.
