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

For the stage, making the custodians the keepers saves up to 243 MB a step. [The footprint](../docs/volunteering.md#memory-and-disk) has the counts of a day.

## Tried, and left

- A turn first weighed as two grades of a slow link, and a handover cost nothing. The busiest disk then had 358 GB, and the mean was 101. With four grades, and handovers counted, they are 259 and 103.
- A checkpoint every 32nd step would take a third off. A joiner would then fetch more results than state at the worst, and miss twice its least time.
- A custodian as the author would save one file in six. It holds its office for hours, so two colluding keys would meet far sooner.
- A coded result's memory is not in `/dev/shm`, where a killed peer would leave it for good.
- Nobody replays to stand in for a saver that has died, since steps would wait for that replay. The checkpoint is skipped.

## Joiners

A moved peer sat out up to three steps, as a peer that gains on the steps by itself was never waited for, and it now has results to replay. Its second step waits for it if that takes under 5 s.
A state of the real size takes 39 s at 400 Mbit/s, so there it sits out at least four.

## In the lab

`scenarios/real-joiners-24.yaml` is two stages of the real job at three times its pace. Each row is one run, on a machine that was 70 to 80% busy with other work.

| Build | What it showed | Change |
| --- | --- | --- |
| The first | Step 1 got a checkpoint, as 2 s passed for a rest and the state's size was unknown. All replicas saved it. One slow custodian's fetch took the next seven steps from 4 s to about 12. | Two keys' saves give the size. A rest takes 30 s. Custodians fetch with half their downlink. |
| The second | The checkpoint of step 16 was written 75 s late. Two custodians were its team, so the third copy was the archive's. | The replicas that were asked are drawn first. |
| The third | Checkpoints came within three steps. Steps took 4.75 s in the median, and the two after one checkpoint 8.6 and 7.7. The archive lacked two steps at worst. | |

In the third, joiners had the state after 1.1 to 1.4 times their least time, and were members after 1.5 to 1.9 times. They worked only after 2.2 to 4.8 times, and one not at all in 47 s, as placement idled them first.
Once placement measured their links, a fourth run had all five working after 1.8, 2.2, 2.3, 2.7 and 3.2 times. The bar is 2.
In a run of `real-job-160` before these last changes the archive fetched eight states at once and lacked up to four steps, so results now go first.

## Sweeps

Two sweeps of 5,000 fresh seeds had 5 and 4 failures. Two were faults of a new rule of the judge, and three faults of the product that are fixed. [One is open](bugs/a-slow-joiner-trails-a-lone-member.md).
Two more, and one of a later sweep, [concern the judge](bugs/the-judge-misreads-lost-states.md). The last follows.

## A step on one disk

At `61df8ac6`, seed 8103554 of `disks --target` committed a lone member's step without a sound archive, 5.4 s before the last call. Later builds passed it by chance.
The archive was fetching other results, so the deposit got no chunk for 3 s and was reported as failing. The conductor believed that at once. It did the same if an earlier result was reported as lacking.

A lone member's step now believes either only once the archives have written no chunk of any file for 3 s. `TestALoneMemberWaitsForAnArchiveWhoseFetchIsQueuedBehindItsOthers` has both cases.
The cost: if an archive really cannot get one stage's results, and is busy with another's, that stage's lone member waits until the last call in each step.
Only the real archive had reported its work. Once the simulated one did, seed 1450492 of `states` showed that a garbled state, fetched over and over, passed for progress.
Both now report one count, which leaves out fetches that have started over.

With the fix that seed's step waits until the last call, and the judge is content, but [the deposit is still too late](bugs/old-files-delay-a-deposit.md).
