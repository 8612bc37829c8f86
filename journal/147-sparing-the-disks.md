# Sparing the disks

**The problem.** At the real job's size a stage's peer wrote 2.8 GB a step. The bars, in a stage of 80 with 7,200 steps a day, are 100 GB a day at the mean and 300 for any one disk.
That is 1,111 MB a step for the whole stage.

## What the promises need

A result has 81 MB at four bits, and a state 1,950 MB. A checkpoint comes every 16th step, so each copy of one costs 122 MB a step.

| | MB a step | GB a day at the mean |
| --- | --- | --- |
| Each result on three disks | 243 | 22 |
| Each checkpoint on three disks | 366 | 33 |
| **The floor** | **609** | **55** |
| A fourth keeper, so that the slowest does not count | 81 | 7 |
| Two random keys' saves, and the checker's copy of the author's | 366 | 33 |
| Handing a custodian's duty on, every 64 GB | about 85 | 8 |

So the bar for the mean is above the floor. One disk can take 300 GB only if 15 or more share the floor's 4.4 TB, so the duties must go round, and lines of 100 Mbit/s must take turns too.
Lossless results cannot meet the bar: three copies of 650 MB are 175 GB a day at the mean. With 1% of churn a minute, joiners add about 40 GB a day for each seat, but once for each disk.

## What each change gains

By the sum, for a peer that has no duty:

| Change | MB a step |
| --- | --- |
| The result is decoded into the trainer's file | 650 |
| Only two drawn replicas save an announced step | 122 |
| Coded results stay in memory unless they are kept | 81 |

For the stage, making the custodians the keepers saves up to 243 MB a step. [The footprint](../docs/footprint.md#disk) has the counts of a day.

## Tried, and left

- A turn first weighed as two grades of a slow link, and a handover cost nothing. The busiest disk then had 358 GB, and the mean was 101. With four grades, and handovers counted, they are 259 and 103.
- A checkpoint every 32nd step would take a third off. A joiner would then fetch more results than state at the worst, and miss twice its least time.
- A custodian as the author would save one file in six. It holds its office for hours, so two colluding keys would meet far sooner.
- A coded result's memory is not in `/dev/shm`, where a killed peer would leave it for good.
- Nobody replays to stand in for a saver that has died, since steps would wait for that replay. The checkpoint is skipped.

## Joiners

A moved peer sat out up to three steps, as a peer that gains on the steps by itself was never waited for, and it now has results to replay. Its second step waits for it if that takes under 5 s.
A state of the real size takes 39 s at 400 Mbit/s, so there it sits out at least four.
