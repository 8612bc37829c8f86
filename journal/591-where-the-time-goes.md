# Where the time goes, with 640 volunteers

**The questions that need several machines.** Before the step is rebuilt, where does its time go at full size? One machine of 32 cores is full with 160 volunteers.

1. In `real-job-640`, which phase has the tail, and what do the workers wait for?
2. `everyone-640` has never run. Which limit does it meet first?

**The answer: workers mostly wait, and deaths cost more than any tail.** A calm step takes about twice its limit, and with the scenario's faults three times or more.

## Method

Each scenario ran once, in full, with the peers and coordinators of `009f696a` and the lab of `fc990509`, whose joiners [fetch a real state](511-what-a-joiner-pays.md). Sizes and rates are a tenth of the true ones, so times are true, but coding costs a tenth.
They had 30 virtual machines of eight cores, as 27 [had been overloaded](263-the-last-runs-at-scale.md). These were about a third busy, but their hosts took 15% of them in the median, and up to 49%.
**So the lab marked both runs as overloaded**, with 4.3% and 5.1% of the packets late, and the times are rough. Every average was right, and the judge found no violation.

`swarmweave lab timetable DIR` makes the tables from a run's history. With overlap two steps are open at once, so a step's life is about twice the time between commits.
The limit is a linear programme over the kinds of peer: the least step in which every link carries its activations, parts and results, and every GPU its passes. It has today's coded sizes and the packets' headers, but no latency and no faults.

| | `real-job-640` | `everyone-640` |
| --- | --- | --- |
| The limit, s a step | 6.5; the GPUs alone need 1.2 | 5.0, or 4.2 if slow lines sent 0.75 bits a value; the GPUs need 3.6 |
| Calm steps, s | 13.3, in steps 15 to 25 | 8.3, in steps 4 to 12 |
| Mean step with the faults, s | **19.6** | **15.3** |
| Tokens a second: the limit, calm, and with the faults | 630,000; 308,000; **209,000** | 2,470,000; 1,480,000; **805,000** |
| Aborted steps | 4 of 37 | 10 of 45 |
| Longest gap, s | 99 | 78 |
| Computing that was thrown away | 20% | 35% |
| Volunteers that work | 20% | 56% |
| The leader's cores, in the median and at most | 1.6, 2.5 | 1.7, 3.3 |
| A machine's disk is busy, in the median and at most | 1.5%, 5% | 1.5%, 3% |

Tasks waited for a disk under 1% of the time on every machine, so the tables have no row for that.

## `real-job-640`

| Seconds from a step's first pass | 21 calm steps: half | 90% | Last | 12 with a fault: half | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- |
| First pass | 0.9 | 2.0 | 3.4 | 1.0 | 1.9 | 2.8 |
| Last forward pass | 13.1 | 14.7 | 15.6 | 13.5 | 14.9 | 16.5 |
| Microbatches over | 17.7 | 17.7 | 18.0 | 18.3 | 18.4 | 18.6 |
| Handed in | 17.8 | 17.9 | 18.3 | 19.5 | 19.7 | 19.9 |
| Holds the result | 22.4 | 23.4 | 25.0 | 23.0 | 23.9 | 24.5 |
| Has the commit | 25.9 | 26.0 | 26.1 | 24.9 | 25.0 | 26.5 |

From a hand-in to its average takes 6.7 s in the median, and 21.2 s at the p99.

| A worker's seconds in a step, up to the 90% | Calm | With a fault |
| --- | --- | --- |
| Computing | 5.4 | 5.6 |
| Waiting for its first microbatch | 1.1 | 1.1 |
| Waiting for more microbatches | 9.0 | 10.7 |
| Waiting for gradients to come back, and the close | 4.3 | 3.0 |
| Waiting for its own hand-in | 0.1 | 0.9 |
| Waiting for the round | 4.6 | 3.8 |
| Waiting for the other stages, and the ledger | 3.9 | 2.3 |

| Uplink, Mbit/s | Workers | Of the work | Computing | Sending | Receiving | Peer's cores | Steps with the last forward pass | Last to hold the result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40 | 72 | 36% | 32% | 49% | 50% | 0.15 | 13 | 26 |
| 100 | 45 | 64% | 37% | 61% | 54% | 0.32 | 20 | 7 |

## `everyone-640`

| Seconds from a step's first pass | 21 calm steps: half | 90% | Last | 14 with a fault: half | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- |
| First pass | 1.3 | 1.8 | 3.2 | 1.0 | 1.3 | 2.7 |
| Last forward pass | 7.8 | 8.6 | 9.1 | 9.4 | 12.1 | 13.0 |
| Microbatches over | 11.7 | 11.8 | 12.0 | 14.2 | 14.2 | 14.4 |
| Handed in | 11.7 | 11.8 | 12.3 | 17.5 | 17.6 | 17.8 |
| Holds the result | 14.3 | 15.9 | 16.1 | 19.2 | 20.0 | 20.1 |
| Has the commit | 16.5 | 16.6 | 16.9 | 20.8 | 20.8 | 20.9 |

From a hand-in to its average takes 4.7 s in the median, and 7.7 s at the p99.

| A worker's seconds in a step, up to the 90% | Calm | With a fault |
| --- | --- | --- |
| Computing | 6.0 | 6.2 |
| Waiting for its first microbatch | 1.0 | 0.9 |
| Waiting for more microbatches | 2.8 | 6.4 |
| Waiting for gradients to come back, and the close | 1.7 | 2.9 |
| Waiting for its own hand-in | 0.0 | 0.7 |
| Waiting for the round | 2.9 | 2.2 |
| Waiting for the other stages, and the ledger | 2.0 | 2.2 |

| Uplink, Mbit/s | Workers | Of the work | Computing | Sending | Receiving | Peer's cores | Steps with the last forward pass | Last to hold the result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 122 | 29% | 51% | 46% | 9% | 0.05 | 30 | 17 |
| 10 | 91 | 22% | 57% | 33% | 32% | 0.06 | 2 | 13 |
| 40 | 77 | 22% | 59% | 15% | 12% | 0.08 | 0 | 4 |
| 100 | 47 | 27% | 61% | 15% | 12% | 0.14 | 3 | 1 |

## Why the last ones were last

- **Faults.** Twelve of the 14 aborts name a worker that died too late for its microbatches to be done again. Each abort also voids the next step's work. The other two are a change of leader, and a trainer that began its step anew.
  In `real-job-640`, five workers died around step 37, and no full step committed for 99 s.
- **The tail within a phase is short**: from the 90% to the last takes 1.6 s at most in calm steps. No slow machine sets the pace of the real job.
- **In the real job, workers wait for microbatches**, for 9 s of a step's 26, while their uplinks are 49 to 61% busy and their GPUs a third. Neither is the limit, so this is the coordination of the links.
  The line of 400 Mbit/s is last to hold the result in 26 steps of 33, as it has as large a result to fetch as a faster one.
- **A round takes 6.7 s where its forecast is 3.1**, as it shares the links with the next step's activations. Half of the workers hold their result 3.5 s before the commit, which waits for the slowest of eight stages.
- **In `everyone-640` the slowest line that works is last**: that of 50 Mbit/s made the last forward pass in 30 steps of 35, while uplinks of 400 Mbit/s and more were 15% busy. All 288 lines of 20 Mbit/s and less rested.
  Its round takes 4.7 s for a forecast of 2.4.

## What follows

1. Deaths first. They take 32% and 46% of the tokens, and [the new step](530-the-new-step.md) is for them. Calm, `everyone-640` is already near its aim of 1.5 million tokens a second.
2. Then the links: one scheduler for parcels and rounds, and shares that follow what a line has been seen to carry.
3. Then the slow lines' seats.

## A start that failed

In the first try, the host took half of the machine that had all three coordinators. A leader's tick, with 640 peers in their first rehearsal, then took over the 3 s after which its watchdog resigns the lead. The next leader had the same work to do.
The lead changed 29 times in 200 s, and no peer became ready. The stacks were in the forecasts of `planner`, and in `burdenElsewhere`, which each stage sums over all the others. On a machine that its host left alone, all peers were ready after 117 s.
So a leader of 640 has little margin at the start, and its watchdog cannot tell slow from stuck.
