# Membership closes once

## The problem

At Commonweal's true size about seven peers die in each round. On `40b19d6`, every run of `attrition-80` and
`attrition-56` had a round of over two minutes. The false assumption was that a retry is rare. Each death moved slices,
each move made others send again and look late, and dropping those was another retry, with a deadline put off once more.
Trouble with owning a slice or with downloading the result was cured by the same means as trouble with uploading: a drop.

## The design

Package `commit` alone decides who counts and when a round ends. The conductor plans and paces, and may only propose.

- A contribution is *expected*, *uploading*, *delivered*, *safe* (on two machines) or *dropped*. Only the first two can be dropped,
  so a peer that dies after its upload stays in the average, and its death costs nothing.
- A bad owner is relieved of its slices. A slow downloader gets the result late. Neither leaves the average.
- When all are safe the membership closes. After that only a real loss of bytes reopens it.
- The hard end is 1.5 deadlines + 5 s. Time to send again is granted by the bytes, and never past a *last call* before that end.
- The peers keep the round's clock for the next leader. A third of them must bear it out, so that one liar cannot end a round.

Overtime, benching and heirs are deleted. The move of the packages changed no behaviour. The core was not lifted out
unchanged first, as had been planned: the old rules were spread over the conductor, and were replaced as they moved.

## What the attrition story found

`lab sim --story attrition` kills 5 to 30% of a stage in each round, most of them as the uploads end. Its floor is 6 or 10 s,
so the 1.25 to 3 s that it takes to notice a death weigh five times as much as in the lab.

| Change, and the assumption that was false | Seeds that fail |
| --- | --- |
| The first design | 95 of 300 |
| The core, mirrors, and haste for re-sent parts | about 1% |
| Slices for strong owners only, and probes: good in the lab, and a step back here | 51 of 900 |
| *A link's proven rate is a fair guess.* A newcomer's link had carried only its reports, so the round seemed to need five hours, and every weak owner seemed to have room. A link that has never been full is now taken to be no slower than the slowest that has. | 17 of 900 |
| *Sixteen times the weight is haste enough.* The last parts shrank with a time constant of 2 s. The cap is gone. | 19 of 900 |
| *A flow that lags alone has a slow path.* It may only carry copies. | 12 of 600 |
| *A move leaves the second download as it is.* It was priced with the slices that it would mend, so the worse they were, the less it seemed to gain. | 8 of 600 |
| *An owner re-sends as fast as anybody.* It also serves results. | 7 of 600 |
| *A forecast deadline is as good as a promised one.* A fit member whose last parts are arriving is no longer dropped from a retried round. | 3 of 600 |

Small steps in this table are within the noise of 600 seeds; each change was made for a trace that showed its cause.
The same seeds were used throughout, so the last figure flatters. [The results](#results) have fresh ones.

One wrong guess: no path should be blamed while one of its ends is full. `thin-paths-40` then found its thin paths late,
and in one run each its median went from 1.53 to 1.66. The rule now holds only while a hurried round overfills links on purpose.

## Two suspicions, confirmed

After a failover `plannedSeconds` stayed 0, so a healthy round counted as behind. It is now taken from the first forecast.
After one retry every move extended deadlines. Now a member gets time only for the chunks that it must send again.

## Committing on three holders, or on all

Both were built, and both are in `6b9b50a`.

| | On all that keep up | On three |
| --- | --- | --- |
| `attrition-56`, seed 2, five rounds | 48.0, 63.1, 43.9, 58.1, 75.9 s | 59.5 s, a missing result, 105.9, 67.7, 66.2 s |
| `slow-downlinks --no-barrier`, median wait | 16.5 s | 29.2 s |
| the same, steps a minute | 2.95 | 3.06 |

An early commit does not bring anybody's bytes sooner. It turns the rest of a paced download into an unpaced fetch, beside the
next round. Part of the loss in the first row is a side effect: peers that were still fetching were given no slices in the next round.
Four percent more steps did not pay for that, so a round commits when all that keep up hold the result.
A member whose download lags is not waited for, and three disks are always needed.

## Results

These are wait / floor on `9dad242`, with seeds that had not been used before, except `real-stage-80`'s own.
The attrition runs have eight rounds each, on one machine of 8 cores. On `40b19d6` every run of both had a round of over two minutes.

| Run | Median | Worst, by seed | Bars | |
| --- | --- | --- | --- | --- |
| `attrition-80`, seeds 201 to 205 | 1.20 | 1.47, **1.67**, 1.56, **1.74**, 1.46 | 1.3 and 1.65 | two rounds of 40 miss |
| `attrition-56`, seeds 206 to 210 | 1.31 | 1.61†, 1.56, 1.61, 1.58, 1.66 | 1.45 and 1.85 | met |
| `attrition-80 --churn 39`, seeds 211 and 212 | 1.81, 1.90 | **2.17, two aborts** | 2.0 | missed |
| `attrition-56 --churn 45`, seeds 213 and 214 | 1.75, 1.60† | **2.02, 2.59†** | 2.0 | missed |
| `real-stage-80`, 20 machines | 1.15† | 1.17† | 1.6 | met |
| `commonweal-640`, seeds 7101 and 7102, 41 machines each | **1.10†, 1.09†** (44.12 and 44.08 s) | p99 1.17†, 1.19† | 1.09 (43.9 s) and 1.27 | the median misses by 0.2 s |

† The lab marked the run as overloaded: on some machine too many packets were late. That should only lengthen waits, but the figures need a run on larger machines.
Seed 203 first ran twice on one machine that was overloaded both times, with worst rounds of 2.00 and 2.03. The table has its third run, on another.
One more seed of `attrition-80`, 216, had 1.30 and 1.70 on a slightly later build.

`commonweal-640-small` did not gain. Its p99 was 1.78, 1.63 and 1.68, against 2.02, 1.66 and 2.14 on `40b19d6` in turn, and the
high figures on both sides came with a busy host. The bar is 1.5. Its floor is 5.3 s, so noticing a death takes a quarter of it.

## What still fails

- **With three times the churn, a round may abort.** Some 30 peers die in the first minute. When the strong owners are among them, the rest
  have no room for copies, each further owner's death makes slow peers send again, and the round meets its last call. Sound peers are then
  dropped together. In seed 212 that, and the deaths alone in the next round, left less than half of the stage.
- **The attrition story fails 14 of 1,000 fresh seeds** (from 20001). Six abort near the hard end, and three overrun a calm round.
  Five leave out a newcomer whose first hand-in comes late in a round, as nobody knew that it had a trainer.
- The audit's `slow-deaths` failed in [3 of 23 runs](140-checking-checkpoints.md#earlier-checks), by the same aborts and by dropping an overloaded owner.
- `lab sim --seeds 100000` passes 99,998 on `fe7d6ed`. In `training` 32493 a step commits with 49.8% of its stage's weight, and in 38543
  a moved peer misses a deadline. Beyond those, `averaging` 200874 aborts after a long outage and two elections, and 321224 drops a sound peer.

None of these gives a wrong average. The next things to try are a cap on an owner's share that tightens with the churn,
and faster measuring of newcomers' uplinks, since under heavy churn the strong peers are mostly new ones.
