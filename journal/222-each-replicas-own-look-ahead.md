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
