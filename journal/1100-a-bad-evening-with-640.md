# A bad evening with 640

**The questions that need several machines.** A machine of 32 cores is full with 160 volunteers. Only with 640 does somebody die in almost every step, and does a step wait for the last of some 500 hand-ins.

1. Where does the time of `bad-evening-640`, `everyone-640` and `real-job-640` go, on `6405d6a1`?
2. What does each change to the step gain at that size?

A run takes thirty machines of 8 cores, as 27 [were overloaded](263-the-last-runs-at-scale.md).

**The answer: all three rates are missed, and only the real job is quicker than on `6405d6a1`.** Workers mostly wait, and no change to the order of their work has shortened that by more than the hosts' noise.

## The runs

Each is one run, and means are from step 4 on. The hosts withheld up to 74% of some machine's cores. With over 1% late packets a run is overloaded, so **differences under 1.5 s mean little**.

| Scenario | Build | Steps | Mean step, s | Longest gap, s | At work | Late packets |
| --- | --- | --- | --- | --- | --- | --- |
| `bad-evening-640`; the aim is 10 s, and gaps of 30 | `3a963ff8`, by another's run | 52 | 15.2 | 49 | 81% | 3.9% |
| | `6405d6a1` | 52 | 11.5 | 22 | 82% | 0.9% |
| | With [a third open step](1140-a-third-open-step.md), unjudged | 15 | 13.3 | 22 | 99% | 3.6% |
| | With [one clock](1110-one-clock.md), the first shedding, and [rounds before parcels](1150-the-end-of-a-step.md) | 52 | 12.3 | 40 | 100% | 2.2% |
| | With [cautious shedding](1121-who-ends-first.md) and [earlier fences](1131-what-a-repair-waits-for.md), unjudged | 52 | 12.9 | 27 | | 3.7% |
| | **`80951d20`** | 52 | **12.2** | 21 | 100% | 2.5% |
| `everyone-640`; the aim is 8.2 s | With cautious shedding, unjudged | 48 | 13.1 | 52 | | 5.6% |
| | **`80951d20`** | 48 | **9.6** | 15 | 100% | 2.3% |
| `real-job-640`; the aim is 10.2 s | `6405d6a1` | 32 | 15.0 | 24 | 20% | 1.3% |
| | With the first shedding, and rounds before parcels | 32 | 15.7 | 26 | 20% | 1.1% |
| | **`80951d20`** | 32 | **13.0** | 23 | 20% | 3.4% |

In the judged runs no step aborted, every average was right, and no promise was broken. With the faults, the limit is 5.16 s for the bad evening, 4.98 for `everyone-640` and 6.36 for the real job. They took **2.36**, 1.94 and **2.05** times that.
Since `aeee32bc` the lab's trainer keeps its state when it yields, as the real ones do. That raises the bad evening's share at work, and is no gain of the product's.

**Three runs failed.** On hosts that starved their leaders, `real-job-640` with a third step had no commit after 105 s, and `everyone-640` on `6405d6a1` took 80 s a step and aborted its third. The run that was to follow that one on the same machines never began, as its predecessor had not ended.

## Changes by themselves

| Steps 4 to 14 of `real-job-640`, side by side and unjudged | Mean step, s | Yields | Late packets |
| --- | --- | --- | --- |
| [The new placement](1162-links-as-measured.md), one clock and the first shedding | 13.8 | 793 | 0.0% |
| No rate is ever lowered by what a worker shows | 13.7 | 180 | 0.8% |
| Each worker's cells are three runs, shifted between stages | 14.3 | 723 | 0.3% |
| Both | 13.8 | 46 | 0.1% |

The three runs were a wrong guess. On `6405d6a1` one pair of workers had 200 to 260 cells on a path that needs 8 to 12 s for them. So the microbatches were cut into three bands, and in odd stages the outer two were turned by the widest worker's share, one each way. That thirds a pair's load, and gained nothing.

| Steps 4 to 12 of `everyone-640`, with the builds changing machines, unjudged | Mean step, s | At work |
| --- | --- | --- |
| `6405d6a1` | 8.4, and the starved run | 84% |
| `4e732d4f` | 8.2, 8.5 | 99% |
| The same with a fifth of the toll for resting, which rested nobody | 9.9, 9.2, 9.3 | 99% |

All had 1.8 to 3.8% late packets. The last two rows seat the same volunteers, so their difference may be no more than the noise.

## Where the time goes, on `80951d20`

[The limit](1160-a-pipelines-limit.md) is a linear programme over links and GPUs. Two steps are open, so a step lives twice the time between commits. "Handed in" is a worker's first hand-in: a repairer's second comes later. Uplinks are a tenth of the true ones. Time on disk was not measured again; it was [under 1%](591-where-the-time-goes.md).

### `bad-evening-640`

| Seconds from a step's first pass | 49 with a fault: half | 90% | Last |
| --- | --- | --- | --- |
| First pass | 0.6 | 1.5 | 6.1 |
| Last forward pass | 7.0 | 10.5 | 15.5 |
| Microbatches over | 10.6 | 13.3 | 16.9 |
| Handed in | 11.3 | 13.4 | 17.1 |
| Holds the result | 19.7 | 22.0 | 22.2 |
| Has the commit | 22.8 | 22.8 | 23.6 |

From a hand-in to its average takes 9.8 s in the median, and 20.3 s at the p99.

| A worker's seconds in a step, up to the 90% | With a fault |
| --- | --- |
| Computing | 4.1 |
| Waiting for its first microbatch | 0.8 |
| Waiting for more microbatches | 3.9 |
| Waiting for gradients to come back, and the close | 3.3 |
| Waiting for its own hand-in | 0.4 |
| Waiting for the round | 7.7 |
| Waiting for the other stages, and the ledger | 2.9 |

| Uplink, Mbit/s | Workers | Of the work | Computing | Sending | Receiving | Peer's cores | Steps with the last forward pass | Last to hold the result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 85 | 1% | 4% | 43% | 9% | 0.03 | 1 | 11 |
| 2 | 173 | 13% | 26% | 48% | 7% | 0.04 | 16 | 13 |
| 5 | 115 | 24% | 44% | 44% | 7% | 0.05 | 20 | 7 |
| 10 | 81 | 19% | 53% | 29% | 27% | 0.06 | 1 | 9 |
| 40 | 73 | 19% | 51% | 18% | 14% | 0.08 | 4 | 8 |
| 100 | 45 | 24% | 54% | 27% | 14% | 0.17 | 7 | 1 |

On `6405d6a1`:

| Seconds from a step's first pass | 49 with a fault: half | 90% | Last |
| --- | --- | --- | --- |
| First pass | 0.4 | 1.1 | 4.0 |
| Last forward pass | 7.0 | 9.4 | 14.1 |
| Microbatches over | 11.0 | 13.1 | 15.3 |
| Handed in | 11.1 | 13.1 | 15.4 |
| Holds the result | 18.6 | 21.7 | 23.1 |
| Has the commit | 22.2 | 22.3 | 23.7 |

From a hand-in to its average takes 9.3 s in the median, and 21.3 s at the p99.

| A worker's seconds in a step, up to the 90% | With a fault |
| --- | --- |
| Computing | 5.1 |
| Waiting for its first microbatch | 0.6 |
| Waiting for more microbatches | 3.8 |
| Waiting for gradients to come back, and the close | 2.5 |
| Waiting for its own hand-in | 0.2 |
| Waiting for the round | 6.9 |
| Waiting for the other stages, and the ledger | 3.1 |

### `everyone-640`

| Seconds from a step's first pass | 7 calm steps: half | 90% | Last | 38 with a fault: half | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- |
| First pass | 0.5 | 1.4 | 3.7 | 0.5 | 1.4 | 4.3 |
| Last forward pass | 6.2 | 7.8 | 10.8 | 6.3 | 8.5 | 12.9 |
| Microbatches over | 8.1 | 9.4 | 11.9 | 8.8 | 10.5 | 14.1 |
| Handed in | 8.2 | 9.5 | 12.0 | 8.9 | 10.5 | 14.4 |
| Holds the result | 14.3 | 14.8 | 15.1 | 16.5 | 17.8 | 18.0 |
| Has the commit | 15.5 | 15.7 | 16.1 | 18.4 | 18.5 | 18.7 |

From a hand-in to its average takes 8.1 s in the median, and 14.6 s at the p99.

| A worker's seconds in a step, up to the 90% | Calm | With a fault |
| --- | --- | --- |
| Computing | 3.7 | 3.9 |
| Waiting for its first microbatch | 0.7 | 0.7 |
| Waiting for more microbatches | 2.7 | 3.0 |
| Waiting for gradients to come back, and the close | 2.1 | 2.3 |
| Waiting for its own hand-in | 0.2 | 0.3 |
| Waiting for the round | 5.4 | 6.6 |
| Waiting for the other stages, and the ledger | 1.4 | 2.1 |

| Uplink, Mbit/s | Workers | Of the work | Computing | Sending | Receiving | Peer's cores | Steps with the last forward pass | Last to hold the result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 89 | 1% | 4% | 46% | 11% | 0.03 | 1 | 11 |
| 2 | 177 | 13% | 31% | 54% | 8% | 0.04 | 6 | 12 |
| 5 | 121 | 24% | 53% | 50% | 9% | 0.06 | 36 | 6 |
| 10 | 89 | 20% | 63% | 33% | 33% | 0.07 | 0 | 14 |
| 40 | 77 | 19% | 62% | 14% | 11% | 0.08 | 0 | 2 |
| 100 | 47 | 23% | 62% | 21% | 14% | 0.17 | 2 | 0 |

### `real-job-640`

| Seconds from a step's first pass | 12 calm steps: half | 90% | Last | 17 with a fault: half | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- |
| First pass | 0.9 | 1.8 | 2.5 | 1.0 | 2.6 | 4.2 |
| Last forward pass | 11.4 | 14.0 | 15.2 | 12.5 | 15.9 | 20.6 |
| Microbatches over | 14.3 | 15.8 | 17.3 | 15.7 | 19.7 | 21.9 |
| Handed in | 14.6 | 16.0 | 17.4 | 15.8 | 19.8 | 22.1 |
| Holds the result | 19.3 | 20.9 | 21.3 | 25.1 | 27.5 | 27.6 |
| Has the commit | 21.7 | 21.9 | 22.1 | 27.9 | 28.0 | 28.0 |

From a hand-in to its average takes 8.1 s in the median, and 19.3 s at the p99.

| A worker's seconds in a step, up to the 90% | Calm | With a fault |
| --- | --- | --- |
| Computing | 5.4 | 5.4 |
| Waiting for its first microbatch | 1.2 | 1.4 |
| Waiting for more microbatches | 6.3 | 7.5 |
| Waiting for gradients to come back, and the close | 2.0 | 2.4 |
| Waiting for its own hand-in | 0.2 | 0.2 |
| Waiting for the round | 6.3 | 7.8 |
| Waiting for the other stages, and the ledger | 1.8 | 2.8 |

| Uplink, Mbit/s | Workers | Of the work | Computing | Sending | Receiving | Peer's cores | Steps with the last forward pass | Last to hold the result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40 | 74 | 37% | 41% | 54% | 55% | 0.16 | 11 | 22 |
| 100 | 45 | 63% | 45% | 62% | 58% | 0.33 | 18 | 7 |

## What stands in the way

- **A slow line must carry its parcels and its upload within one step's life, in any order.** In the bad evening, lines of 20 and 50 Mbit/s had the last forward pass in 36 steps of 49, while sending 44 to 48% of the time. Putting [the round first](1150-the-end-of-a-step.md) only moved the wait to the next step's microbatches.
- **Commit, hand-in, upload and repair are one chain**, of about 11 s. So a third open step had nothing to hide, and it [needs 6 to 10% more steps](1145-what-a-third-open-step-costs.md) to a loss. Two rounds at once are the next thing to try.
- **A death costs [about 6 s](1131-what-a-repair-waits-for.md)** if it is late, as neighbours on full lines send their parcels again. The bad evening has a fault in every step.
- **In the real job [single workers end late](1163-what-the-real-job-loses.md)**, which is not traced.
- **The leader's one loop** takes 40 to 180 ms a tick, and a commit's first pass comes a second after it.

## Ten drawn pipelines

Seeds 1 to 10 of `lab draw --pipeline` ran at once on `80951d20`, with three cores each. **That was too few**: six with 39 to 64 peers had not ended after five minutes, with some 300 tasks waiting for their cores, and have no figure.
Seed 7 [never began](bugs/a-run-with-churn-never-begins.md). The other four had no abort and broke no promise:

| Seed | Mean step, s | Longest gap, s | Over the limit |
| --- | --- | --- | --- |
| 2 | 11.6 | 28 | **2.23** |
| 3 | 9.3 | 16 | **2.15** |
| 5 | 10.4 | 24 | 1.92 |
| 6 | 8.8 | 14 | 1.69 |

## In turn with the release

`3a963ff8` and `d246d0b2` ran in turn, three times each, on a machine of 32 cores whose host withheld up to 11%. Each ran under its own lab, with at most 0.55% late packets and no abort.
The pipelines were not judged, and ended before the death of 5%.

| Seconds | `3a963ff8` | `d246d0b2` | Medians |
| --- | --- | --- | --- |
| `everyone-160`, the mean of steps 4 to 12 | 7.59, 8.43, 8.37 | 7.57, 7.06, 7.10 | -15% |
| `real-job-160`, that of steps 4 to 10 | 11.96, 10.10, 9.81 | 9.87, 12.81, 11.94 | **+18%** |
| `mixed-64`, the mean of four waits | 7.67, 8.58, 7.23 | 8.74, 7.26, 8.00 | +4% |

Only the first is beyond the release's range. **The real job is not shown to be quicker.** An earlier trial of its steps 4 to 9 gave 9.73, 14.03 and 11.28 s for the release, and 11.35, 10.63 and 9.25 with the cautious shedding, so these runs are too short to tell.

## What models found from outside

| They tested | Finds | What became of them |
| --- | --- | --- |
| One clock, shedding, call-offs and the third step: about 1,400 steps and 750 faults, with no wrong average | 2, both from these changes | Fixed, though [a leeway in the weights](bugs/a-false-weight-passes-beside-a-repair.md) stays |
| Late witnesses, `--force` and the mixture | 5, one of them from these changes | Fixed |

No new tester has tried those seven fixes, the cautious shedding, the placement or the slow ledger disk.

## Failures of the suite

| Test | Cause |
| --- | --- |
| `TestAReaderOfWeightsWithoutASeat...` | Its played peer never confirmed a copy, which a command now needs. Mended |
| `TestTunnelSlowerThanThePathIsLate` | It gave a port back before using it. Mended |
| `TestTheRealJobPutsOutItsBadVolunteers...`, once, under load | A lying owner had a slice in 20 rounds and was never put out, though every average was right. **Not proved:** [the commit without the last downloads](1150-the-end-of-a-step.md) leaves a member out of the owners' check, so it is undone. The runs of `80951d20` had it |
| `TestALastStateThatNobodyHasSaved...`, once, with 200 tasks on 32 cores | **Not traced.** `status` never said that no peer was there, and the test does not print what it did say. Three more runs passed. It had failed so loaded before |
| One Python test, in that run | **Unknown**, as the run was stopped before it had named the test |
| `TestAShortSoakOnRoughLinesOmitsNobody`, once, with 170 tasks on 32 cores | **Not traced.** One peer was left out of a round |
| `test_a_skipped_update_is_refused...`, once, at that load | **Not traced.** The faulty peer was refused in two steps, and not in one. Twenty more runs passed |
| The differential test of a rewind with three open steps, in 2 of 6 starved runs | In the one log that was kept, its start took all its patience. It has not had its 30 runs |

## Noticed, and left

- The conductor, the step and the crew have about 3,400 branches, from 2,952. Timers for cuts, lateness and silence are still outside the step's core.
- The planner's costs assume two open steps, and the step's search has no third.
- After a recovery two branches still tie, if a disk is lost within half a second of its branch's first step. A ledger that lacks its earliest receipts keeps partial rows of history just after them. Both were found by reading, and have no test.
- A step once waited 38 s, under a deadline of 6, after its whole stage had left. `dd82f252` may have ended that.
- No GPU could be had.
