# Where the links stand

These are single runs, with [the new order of parcels](770-the-order-of-parcels.md) and before [the new placement](781-placing-by-the-slowest-stage.md). **The real job misses its bars.**

## `real-job-160`

The build is `92edc7c1` with tracing, seed 31, on a machine of 32 cores that was a third busy. The judge was not run, and late packets were not counted.

| | Calm, steps 1 to 7 | With churn, the death of 5% in step 6, and the leader's in step 11 | The bar |
| --- | --- | --- | --- |
| Mean step after the first, s | 11.8 | 13.5 | 9 when calm |
| Tokens a second | 87,000 | 76,000 | 100,000 with the faults |
| Longest gap after the first commit, s | 14.8 | 20.2 | 25 |
| Aborted steps | 0 of 9 | 0 of 15 | 0 |
| The first commit, s | 51.8 | 57.7 | 45 |

So the gain of 0.8 s on a well placed swarm does not show here. The calm run's step divides so:

| | s |
| --- | --- |
| The links of the four lightest stages | 6.7 to 6.9 |
| Those of the second stage, which has three lines of 400 Mbit/s and one of 1,000 | **9.4** |
| Its busiest worker's | 10.3 |
| The step | 11.8 |

**Placement is now the largest cause.** Next comes the archive's first checkpoint, which is within those figures: fetches took 11 to 18% of the three slower uplinks of that stage, and 7% of the fast one.
A fetch is assured 15% as much as the parcels, and the deal does not know of it.

The peers were ready after 25.8 s, and the first step began 6.7 s later. It took 19.3 s.

## Tried, and not kept for want of a clean measurement

- **A round has three quarters of a link**, and parcels 22% of a downlink at least. Half of `everyone-160` took 8.6 s a step against 9.3, in two runs side by side that moved cells over a hundred times each.
  The light real job took 9.9 s against 9.6, though its slowest round fell from about 4 s to 3. A fetch's weight would have to fall with the parcels'. It is the first thing to time where steps wait for their rounds.
- **Fetches are assured 4%.** Four swarms with states of 97 MB shared a machine, kept 24 of its cores busy, and took 17 to 23 s a step with or without it. That says nothing, and why they were so slow is not traced.
- **A line that was never full is believed 10% faster**, so that the deal probes it, and **the deal makes up less of a worker's lag**. Those runs were spoilt too.

## Plain averaging

`attrition-80` ran its first four rounds, side by side with `009f696a`, under the lab of `d5456f4e`. Every average was right, and 0.02% of the packets were late.

| A round over its floor | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| `009f696a` | 1.08 | 1.07 | 1.82 | 1.45 |
| `d5456f4e` | 1.10 | 1.11 | 1.45 | 1.16 |

Churn struck the two differently, so this shows only that there is no large loss. The first two rounds are 2 and 4% slower, and the peers were ready after 37 s in place of 27. `mixed-64` was not timed.

## Ten drawn pipelines

    swarmweave lab draw --pipeline --seed N

None was tuned on. In two, every line was made one of `line.Homes`. They have churn and no overlap. The build is `d5456f4e`, with up to four runs at once on twelve cores, and under 0.05% late packets. Every average was right, and no step aborted.
A figure is the mean of steps 2 to 6. The floor is the lab's, for the microbatches and the round.

| Seed | Peers, stages | Lines | Step, s | Over the floor | The prediction is off by |
| --- | --- | --- | --- | --- | --- |
| 1 | 45, 6 | | 9.5 | 1.04 | +8% |
| 2 | 16, 2 | | 10.1 | 1.21 | **+16%** |
| 3 | 25, 2 | | 14.2 | 1.05 | +4% |
| 4 | 33, 5 | rough | 10.6 | **1.72** | -10% |
| 5 | 25, 5 | rough, 4 behind NAT | 20.2 | **2.05** | **-28%** |
| 6 | 24, 3 | 12 behind NAT | 18.7 | 1.20 | -1% |
| 7 | 40, 5 | | 17.7 | 1.33 | -9% |
| 8 | 21, 3 | 10 behind NAT | 19.5 | 1.42 | -1% |
| 9 | 30, 3 | 15 behind NAT | 17.3 | **1.55** | -10% |
| 10 | 32, 3 | 18 behind NAT | 18.7 | 1.08 | -4% |

Seven are within 1.5 times their floor, and eight within 15% of the prediction. **Both on rough lines miss.** In seed 5, draining takes 8 to 11 s of the step. The draws have no more than six stages, so deep pipelines are untried.
