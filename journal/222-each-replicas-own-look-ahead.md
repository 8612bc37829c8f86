# Each replica's own look-ahead

**The problem.** Overlap halved a step's time, and [halved what it learnt](179-racing-real-training.md). Its look-ahead was the optimizer's momentum, so that all replicas had the same.
But momentum is what the run already knows. A late gradient overshoots for want of the news in the step under way, as [the data-parallel wrappers had shown](96-looking-ahead.md).

**The wrong guess** was that replicas must compute at the same weights, since a microbatch takes any route. They need not. Each has a sample of the step under way, in its own microbatches.
If each moves by its own, their mean move is near the true update, and so to first order is the mean of their gradients.

## The trials

Each is one seed in one process, with four stages and random routes. A *reach* of 2 moves twice as far as the guessed update. Figures are held-out losses.

The race's Llama of 13M parameters, with 16,000 tokens a step:

| After step | 20 | 50 | 100 |
| --- | --- | --- | --- |
| No overlap | 2.80 | 2.21 | 1.64 |
| The shared look-ahead, in the swarm | 2.94 | 2.71 | |
| Own gradient, 4 replicas, reach 1 | 2.83 | 2.51 after 40, where reach 2 had 2.30 | |
| **Own gradient, 4 replicas, reach 2** | **2.79** | **2.13** | **1.55** |
| The same with 8 replicas | 2.82 | 2.27 | 1.68 |

A harder case, with 0.5M parameters, three times the rate, and 2,000 tokens a step. One of eight replicas then has 250.

| After step | 200 | 500 | 900 |
| --- | --- | --- | --- |
| No overlap | 1.93 | 1.53 | 1.37 |
| Momentum alone, reach 2 | 2.39 | 1.90 | 1.60 |
| 8 replicas, clipped as the last average was: reach 1 | 2.32 | 1.81 | 1.53 |
| With half of the own gradient | 2.40 | 1.92 | 1.58 |
| Reach 2 | 2.19 | 1.69 | 1.48 |
| Reach 2, with twice the own gradient | 2.22 | 1.69 | |
| Reach 3 | 2.11 | 1.63 | |
| Reach 4 | 2.19 | 1.68 | |
| 4 replicas, reach 2 | 2.10 | 1.59 | |
| 1 replica, reach 2 | 1.81 | 1.44 | |
| 8 replicas, clipped by the own norm of all stages, which no replica knows: reach 2 | 2.09 | 1.61 | |
| **Clipped by the own stage's norm: reach 2** | **2.14** | **1.66** | |
| Reach 3 | 2.22 | 1.71 | |
| Clipped by twice that norm: reach 2, and 3 | 2.15, 2.15 | 1.66, 1.66 | |

With few replicas, a reach of 2 beats no overlap. It acts as Nesterov's momentum does, so a run without overlap could have that gain too, and it is no gain of overlap's.

## The choice

A replica moves its copies as late as it can: before its first task of the step, or when the step before has no more for it. It clips by its own stage's norm, which needs no message.
That replaces the step with a gradient of zero, and costs one more reading of the weights. The protocol and the states are as they were.

What it gives up: one process can no longer repeat a run from the receipts and the data alone. It needs each replica's `Work` too, as in `test_overlap.py`, or the results.

In the swarm of 16, the loss after 30 steps went from 2.86 to 2.63. The release has 2.65.

## The race again

The aim is the release's loss in a third of its time. **It takes about half.** Each figure is of one run on a shared machine, and times include the start.

| Scenario | Build | A step, s | Loss, and when |
| --- | --- | --- | --- |
| `pipeline-race` | `6bd6e28e`, int8, target 18 s | 38 | 2.65 at 1,618 s; 2.23 at 2,414 s |
| | `cf8daf43`, compact, noise 0.05, overlap | 19 | 2.63 at 820 s; 2.24 at 1,313 s |
| `pipeline-race-workers` | `6bd6e28e`, int8, target 10 s | 62 | 2.92 at 1,072 s; 2.80 at 1,516 s |
| | `2ebaabae`, as above | 31 | 2.93 at 618 s; 2.83 at 782 s |
| The same at 2.5 times the rates | `6bd6e28e`, int8, target 4 s | 26 | 2.89 at 526 s; 2.67 at 786 s |
| | `2ebaabae` | 12.8, and 18 once the machine was busy | 2.93 at 247 s; 2.62 at 507 s |

The second scenario was run with `--sequences 4 --microbatches 212 --autocast`. Overload cost the release about 150 s in its steps 14 to 17. A target of 8 s was a tenth slower than 4.

- Slower links left the ratio as it was, so the processors are not the cause. The bytes are: a step sends 1,600 Mbit where the release sends 2,900, and the middle stages' fast downlinks are 83% full or more.
  The lab's fourfold gain on the real job also comes from resting slow lines, which this scenario lacks.
- Forty volunteers with the real job's whole mix were tried for the release. It committed nothing for 560 s, and then took 100 s a step, with one slow peer as a whole stage.
  An organiser would turn the slow lines away, so that is not its best, and it was not raced.
- In the first scenario, slow peers did 2 to 6 of 64 microbatches, and their uploads set the round. That led to spares, with which it has not been run again.
