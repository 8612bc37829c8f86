# The tail of the rough story

**Problem.** The simulator's rough story failed about one seed in 170: a round took over 1.75 floors and a second. So few failures say little, so we
listed the ratio of *every* round, less that second, and sorted the worst 32 of 600 seeds. Of the 20 above 1.49, 15 had a retry.

## A presumed death that is none

A stall of 1.2 s is presumed a death, the peer is back 0.1 s later, and everybody downloads the result again.

| Option | |
| --- | --- |
| Believe less in a death: one in two, not four in five | It would never presume where that costs over 2 s. But the first true death of a run would cost up to 2 s more, and some bars have no such room. Not built. |
| Take the attempt out of the tag | Results of equal members would mix by themselves. But a retry must be able to void a result, so the commit core and the round record would need another counter. Not built. |
| **The member resumes its draft** | It works out the tag that the new schedule's hand-ins would have had in the draft's attempt. If that is the draft's, the sums are the same, and it goes on under the new tag. |

The last needs no new message, and the conductor knows nothing of it. An attempt that follows straight on one with the same members still voids the result.
A result without loss is kept as a draft for only 6 s, as it takes disk. A peer with an excerpt cannot work the tag out, so large stages do not resume.
The first version had a guest resume a whole result whose file it had removed. It then reported a full disk, and 1 in 100 seeds of `guests` aborted; we had not swept that story.
**It could also give a wrong average.** A guest that spoiled its chunks was revoked while a member was presumed dead, and the draft that came back had those chunks. A review found that,
and a new trial of the audit then showed it in two runs of five. Equal hand-ins are not enough: nothing is resumed now once any seat is distrusted.

| Rounds of seeds 3000 to 3499, above | 1.3 | 1.4 | 1.5 | 1.6 | 1.75 |
| --- | --- | --- | --- | --- | --- |
| Before | 44 | 27 | 17 | 9 | 2 |
| Resuming | 27 | 11 | 5 | 2 | 1 |

## The rest was delay talking a rate down

| Seed | Seen | Now |
| --- | --- | --- |
| 3226 | A downlink stayed at a tenth of its rate. Each trial met the household's standing queue, and ended. | A trial ends only for a queue longer than that before it. |
| 3366 | A household's download ended, and the limit was next tried 16 s later, by 2.5%. | A link that has been much faster is tried every 4 s, by a quarter of the way back. |
| 34 | Most owners were rerouted. Each frame to the one that was not reset the base delay, and the sender trimmed again. | One low sample is no new base. |
| 3247 | A household came while the line was at a third of its speed, and the share stayed at 55% of that. | The share is of the most that the line has carried. |
| 3319 | With no queue at all, a sender took 4 s to gain 15%. | It speeds up the faster, the emptier the queue is. |

Single seeds prove nothing here, as any change retells them. On 139 fresh seeds the last three rows changed neither the mean nor the count above 1.4, and lowered
the worst from 1.95 to 1.75. They stay because each mends a case that we could see.

**A probe mattered more than all five.** Meanwhile, short rounds had stopped probing the owners' uplinks, to save processor time. The planner then never learnt that two peers
could carry everything, and gave slices to lines of 2.5 times the slowest, which a household can halve. Now a round also probes while one of its owners needs
over a quarter of the round for its own vector. Such a round also tries a downlink whose limit is below its uplink's, as a busy processor leaves them.

| On 139 to 183 fresh seeds with a floor of 4 s | Mean | Rounds above 1.4 |
| --- | --- | --- |
| No probes in short rounds | 0.979 | 10 |
| Always | 0.949 | 2 |
| **While an owner is weak** | 0.948 | 3 |

## Results

| At `eea8ff2` | Bar | |
| --- | --- | --- |
| `lab sim --story rough --seeds 100` | all | 100 |
| The same from seed 8,700,000 | all 1,000 | **999** |
| `rough-24 --rounds 12`, one run on a busy machine: median, worst | 1.2, 1.45 | 1.15, 1.26 |

**Seed 8700478 misses the bar**, with a round of 2.2 floors. A wandering line fell just as it was rerouted, and its sender took the two for a household. The route's delay then stood for
20 s, but the test for that fails for good once the queue has moved, and here the sender's own had. It should probably count any spell at the queue's lowest level. We did not try
that, as it could cost a real household its share, which is close to its bar, and we had no idle machine to measure it on. [98](98-bytes-in-the-way.md#what-is-left) has later sweeps.

For the same reason `thin-paths-40` was not run again, and `campus-48` only once to the end, so overloaded that its 1.13 means nothing. Nothing here was aimed at either, and their misses stand.

**The story's old window stays out.** With eight frames in flight on any path, 2 of 49 seeds fail. In the one that we traced, two owners could together send a member only 0.2 Mbit/s
of its 0.33, so no pacing could reach the floor. A real peer would open more connections, which the simulator does not have.

**No special case was removed.** `pathBytes`, `isStalled`, `doubt` and `trough` each answer something that real TCP did in [58](58-one-estimator.md) and
[59](59-steering-an-uplink.md), and the simulator passes with or without such things, so it cannot vouch for a removal. `hope` now falls only by undelivered bytes.
