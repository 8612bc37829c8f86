# Slices do not follow the processor

**The question.** Slices follow links alone, and a sole owner of 650 MB once took 10 s where its link needed 2. Should the planner also know what a peer can reduce?

Reducing has since moved to borrowed cores. Nine peers of `real-job-32-true` in three stages, three of them at 1 Gbit/s, ran on 32 cores, once:

| Uplink, Mbit/s | Of the work | Peer's cores, in the mean |
| --- | --- | --- |
| 400 | 49% | 1.0 |
| 1000 | 51% | 2.3, and 3.1 in the busiest step, at 739 Mbit/s |

So a peer keeps up within four cores. In a run with small vectors, coding activations was three quarters of its time: 20 ms to code a parcel and 13 to decode one.
A smaller slice would not touch that, and would move bytes to slower lines, which are the limit.

**Not built.** From a hand-in to its average still took 5.5 s in the median, for a forecast of 1 to 2. Rounds share their links with parcels, but I did not part that from the processor's share of the wait.
The cores were not confined to four for each peer. A fast line on a machine of one or two cores would need this, and was not tried.
