# What a repair waits for

With 640 volunteers nearly every step has a death, and [each adds 3 s or more to its life](945-the-last-runs-of-640.md).

## Where it went

From `bad-evening-640` on `6405d6a1`, with 0.9% of its packets late. These are deaths at or after the stage's hand-ins, which nothing hides.

| From | To | s |
| --- | --- | --- |
| The death | Its fence | 1.3 to 1.8, or else about 3.3 |
| The fence | The last repairer's hand-in | 3.0 in the median of 17; 6.7 to 9.2 for over 170 cells |
| That hand-in | Half of the stage has the result | 1.9, or 2.6 if a slow line has repaired |

The repairers' GPUs need about a second. The rest is the neighbours, which must send a whole step's parcels again, beside their own upload and the next step's parcels.

## What is kept

**No quota passes an earlier step's parcels.** [Each neighbour is assured its rate in the deal](770-the-order-of-parcels.md). So the next step had most of a slow uplink, and a repairer got its parcels at a step's pace.

| From the fence to the last hand-in, s | Before | After | Late packets |
| --- | --- | --- | --- |
| `bad-evening-640`, over 160 cells | 6.7, 7.9, 8.2, 9.2 | 2.7, 3.1, 3.2, 4.0, 4.1, 4.1, 4.4 | 0.9%, 2.2% |
| The same, all of 25 cells or more, in the median | 3.0 | 3.3 | |
| `real-job-640`, 100 to 210 cells | 4.3, 5.8, 6.9, 7.5, 7.8, 9.7 | 5.4, 5.5 | 1.3%, 1.1% |

That is one run each, and the later build had changes to the deal, the planner and the rounds too, so **the gain of this one by itself is not shown**. Neither run's mean step fell.
Among 18 peers, with a death in every second upload, it changed nothing: 6.36 s from a death to the commit with it, and 6.34 without. There the one or two fast machines of a stage were the limit.

**A silent worker is given up once that pays.** A round goes on without a peer after 1.1 s. In five runs of 640 that was right for 101 of 105 peers that fell silent alone, and for 155 of 161 that did so with others.
But the fence wanted 85% of all silences to have been deaths, and no second silence in the stage. So 29 of 98 lone deaths were fenced 1.5 s or more after their round's drop, and the death of 5% only by the next leader, after 8 s.
A right guess saves 1.9 s, and a wrong one costs about 3, so the bar is now 60%, for up to a twelfth of a stage at once. A run that has seen no deaths still waits.
In the timed model, at the deaths a second of the bad evening, to notice all in 1.6 s in place of 3.4 takes a step from 8.90 s to 8.44, in each of three seeds. A third of that is to be had here.

**A further contribution is timed at its member's bits.** It was timed at the fewest, so VDSL lines were given repairs, and then sent a whole vector again.
Among those 18 peers, the result then came 2.4 s after a slow line's repair in place of 3.0, but the fast machines computed for longer. From a death to the commit took 6.21 s before and 6.36 after, which is within the noise. It stays as it is the true figure, by which the step also judges whether to redo a worker's cells.

## What gained nothing

All in [the timed model](1120-timing-the-step.md), on a quarter of `bad-evening-640` with no planned fault, and 70 steps a seed. A calm step takes 7.28 s. Seeds differ by up to 0.4 s, and by 0.8 with deaths alone. `aec25416` has the code.

| Two seeds, 8% churn a minute, half of it polite | Mean step, s |
| --- | --- |
| As it was | 8.32 |
| With the uploads' true times | 8.40 |
| And lost cells spread over all who would end within 0.2 s of the best, with the whole upload counted, or a quarter | 8.40, 8.40 |
| And slow lines that are stuck behind a repair give their last cells to fast ones, and upload at once | 8.38, with 80% more entries |
| And a step's parcels go before its own upload | 8.45 |
| Only goodbyes | 8.08 |
| The same, but a leaver ends the microbatches that it has begun | 8.68, with gaps of 46 s |

| Four seeds, 6% a minute, all deaths | Two open steps | Three |
| --- | --- | --- |
| With the uploads' true times | 8.47 | 7.74 |
| A fast machine computes a slow neighbour's parcels anew, if that saves 0.8 s | 8.41 | 7.75 |
| If it saves 0.3 s | 8.31 | |

**Wrong guess:** that the stuck seats' uploads were the cost. A death costs its column the time to notice it, and a slow line that hands its cells on makes its neighbours send them again. The model's uplinks had always sent the oldest step first, which is why it was kinder than the real thing.
The detour round slow lines may be worth 2%, at a new state for the worker. It was not tried on real processes.

## The next runs of 640

They had all three changes, and others' too. In `bad-evening-640`, 2 of 33 lone deaths were fenced late, from 10 of 34. In `everyone-640` 20 of 29 still were. There the round guessed wrongly 22 times of 75, so its hiccups may have kept the early fence off, which was not traced.
**The repairs themselves were no quicker.** From the fence to the last hand-in took 4.2 s in the median of 37, and 2.6 to 8.2 s for over 160 cells. The mean step was 12.9 s, where the first run's was 11.5, but 3.7% of the packets were late.

## What stands in the way

A late death costs 1.4 s to notice, 0.2 for the ledger, 2 to 3 for a link-bound neighbour to send its parcels again, and 1.9 for the fold and the result. Only dealing each worker to more neighbours would shorten the largest of those.
A second contribution is about 0.3 s slower than a first from the same line, as it leaves only when a schedule names it. That was left as it is.
