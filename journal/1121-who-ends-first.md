# Cells go to whoever ends them first

**The problem.** In the bad evening of 640 on `6405d6a1`, half of the workers had made their last forward pass after 7.0 s, nine in ten after 9.4, and the last after 14.1. The GPUs need 5 to 6.

## Who was last

For each of its 52 steps I followed the last microbatch through its eight holders, by their times in the history. The classes are by eye.

- **It was hardly ever a GPU.** The late holder had made its passes in time, and their parcels waited in its outbox.
- In about 20 steps it was a repairer, which needed 5 to 11 s for 40 cells. Its neighbours' kept parcels waited behind the next step's, which has since been mended in the station.
- In others it was a line of 20 or 50 Mbit/s that was believed about twice too fast, a path's cap, or a line of 1 Gbit/s that sent 95 MB of states and results in that step.
- In four steps running, one newcomer in the last stage had counted all its cells after 8 s, and its gradients took 6 s more to leave.

The leader could do little about any of that. A seat shed cells once, and only if its own word on its rate fell by a third. It was timed only in the oldest step, from 2 s after a fellow had finished, and limited only if it was twice too slow. Counted cells could not move.

## The rule

**A worker with a backlog is believed as far as it shows** (`step/belief.go`). Reports count the passes whose parcels have left, each way, and the parcels that have not. A worker that has had a backlog throughout, in any open step, is limited to its rate in that time. Its fellows' rates in their own times of backlog, against their words, are the measure.

| It is slower than they by | For | And behind them by |
| --- | --- | --- |
| 5 times | 2 s | 0.5 s |
| 2.5 times | 2.5 s | 1.5 s |
| 1.3 times, if it has a limit already | 2 s | 0.5 s |

A quarter of its cells is far enough behind too, and so is anything once they are done. It must be three parcels short. No first limit is set while a quarter of the stage have one.

The limit doubles every 4 s, and one for a first standstill ends with its backlog. Each time that the worker proves slow again, that takes twice as long. It also rises by what the worker shows, and ends once the worker's own word has come down to it.

**A seat sheds whenever that pays** (`step/shed.go`): if it would end 50% later than all stages could, and later by the time of a move. That is 0.8 s, and three cells at the quickest worker. The seat is then left alone for that time, and twice as long each time, unless the gain is three times as long.
The 50% are waived when a worker has come since the deal. A seat that has no more than its share, and no limit, is late only for having waited, and sheds nothing.

**Counted cells move too, if their gradients have not left.** The seat still owes them. Their next holder makes the gradient again and does not count it, as after a goodbye, so the table needed no new rule. A worker of protocol 10 keeps them, and is timed by its counted cells.

**A worker that is back is a worker.** See [the bug](bugs/a-hiccup-idles-the-fast-worker.md).

## Measured

All figures are of [the timed model](1120-timing-the-step.md): the mean step and the longest gap, in seconds. No step aborted.

| | Scenario | Seeds |
| --- | --- | --- |
| Bad | the bad evening with 160 peers, and dips of 3% | 6, of which the median; 2 in the later tables |
| Dips | `everyone-160` with dips of 12%, and no other fault | 1 |
| Drawn | `lab draw --pipeline` 1121, 1124, 1131, 1133, 1134, 1137, 1143 and 1145, of 1 to 15 stages, with dips of 3% and GPUs misjudged by up to 15% | 1 each |
| Real | `real-job-160` with churn and dips of 3% | 2 |
| Rough | `real-job-640` with no fault, and `-rough 0.65` | 1 |
| Both | `everyone-160` with dips of 10%, and `-rough 0.5` | 1 |

| | Bad | Dips | Drawn | Real | Rough | Both | Cells moved in Rough |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, with one clock for each worker | 10.8, 17 | 10.2, 15 | 11.6, 23 | 14.4, 27 | 17.3, 33 | 12.3, 23 | 1,827 |
| The first version, which was eager | 10.2, 17 | 8.3, 11 | 10.9, 19 | 14.2, 26 | 17.1, 22 | 11.4, 16 | 37,860 |
| **As it is** | **10.9, 20** | **9.7, 15** | **11.1, 21** | **13.7, 23** | **16.1, 19** | **10.5, 16** | **205** |

**So the bad evening gains nothing, which is a miss.** The eager version gained 6% there, and [thrashed on real lines](#wrong-guesses). The others gain 4 to 15%, and single seeds differ by nearly as much.
One of the bad evening's six seeds took 14.9 s, with a gap of 79: a stage lost its strongest workers, and the model has no planner to move others there.

Each part by itself, on a draft of the eager version:

| | Bad | Dips | Drawn | Real |
| --- | --- | --- | --- | --- |
| Before | 11.9, 27 | 10.6, 22 | 12.0, 25 | 14.4, 27 |
| Shown rates, and shedding again; only seats with over their share shed | 10.1, 15 | 8.6, 11 | 11.6, 22 | 13.7, 25 |
| Any busy seat that is late sheds too: **all parts** | 10.1, 16 | 8.4, 11 | 11.1, 21 | 14.3, 29 |
| All, but counted cells stay | 10.2, 17 | 8.7, 15 | 11.1, 22 | 14.1, 26 |
| All, and seats that only wait shed too | 10.3, 20 | 8.2, 9 | 11.0, 21 | 14.2, 26 |
| All, with half the margins | 9.9, 22 | 8.4, 11 | 10.9, 20 | 14.1, 28 |
| All, and limits double in 8 s | 10.1, 21 | 8.4, 13 | 11.0, 21 | 14.4, 30 |

So shown rates were nearly all of its gain. On rough lines, each step towards caution gave:

| | Rough | Cells moved | Both |
| --- | --- | --- | --- |
| Eager | 17.1, 22 | 37,860 | 11.4, 16 |
| Fellows count as they show | 17.8, 26 | 32,586 | 11.5, 16 |
| And only seats with over their share shed | 16.3, 20 | 25,045 | 10.9, 16 |
| And a limit takes 2.5 times | 18.5, 28 | 10,576 | 10.6, 14 |
| And a lag of 1.5 s, and 50% late | 15.1, 17 | 561 | 10.7, 15 |
| In place of the last two, 4 times | 14.8, 17 | 0 | 12.5, 19 |

One such rule alone left gaps of 40 to 57 s after a downlink's collapse, as a full window stops the fellows too, so that no lag grows. Hence the quicker proof for a collapse, and for a worker that has a limit.

In stages of four, one worker's uplink, downlink or GPU fell 20 to 80 times for good, and nobody was told. Of 21 cases, with 1, 3 and 16 stages, the worst mean step went from 10.2 to 6.9 s, and the worst gap from 19.5 to 9.9. A calm step takes 5.3, and one without that worker 7.0.
A worker 50 times as fast as its fellows, which is paused, frozen or slowed for 1 to 30 s, costs less than that time and one step.

## What gained nothing

**Keeping the last microbatches off slow lines and GPUs.** The last of the order were a run of their own, which only quick workers were dealt. On a calm `everyone-160`, with 1,500 microbatches:

| The tail, and who has none of it | Two open steps | Three |
| --- | --- | --- |
| None | 7.62 | 6.97 |
| 250; lines of 20 Mbit/s or less | 7.59 | 7.05 |
| 450; the same | 7.64 | 7.09 |
| 250; those of 50 too | 7.42 | 7.33 |
| 120; those, and slow GPUs | 7.54 | 7.02 |

The slow stand idle for as long as they hand in earlier, and none may hand in before the step before has committed. [780](780-every-volunteer-works.md) found the same. It gains 3% at best, and gives fast workers twice the neighbours, so it was not kept.

**Repeating the tail on idle workers** was not built as two live copies. A cell has one debtor, so a copy could count only after a yield and an entry, which is what a move costs. Its nearest form is to deal a stuck run again in all stages: that is the row in which seats that only wait shed too.

Windows of 1.5 and 4 trips gave 7.56 and 7.51 s. Making up none or all of a worker's lag in the next deal gave 7.71 and 7.56. Without caps on paths, a calm `real-job-640` takes 10.3 s in place of 10.6, so routing round them has little to gain.

## Wrong guesses

- **The first version that landed (`53a73207`) thrashed on full lines.** It limited a worker that was 1.3 times too slow for 1.2 s, took fellows that showed half of their word for keeping it, and let any busy seat shed that was 30% late.
  My model's lines were steady, so it won there. In a real run of `real-job-640`, beside a change that held parcels back for rounds, **half of all cells moved**, and microbatches ended after 28 s in place of 21. In the bad evening 5% moved.
  Without that other change a step took 13.8 s, with 793 yields in 14 steps, and 13.7 s with 180 if no limit was ever set. A link-bound worker always has a backlog, and its rate varies twofold.
  The model now has `-rough`, and new neighbours wait for their connections. With that it moves as many cells, and a move makes its neighbours look slow in turn. `TestFullLinesThatAreAllRoughMoveFewCells` holds the cure.
- **I believed idle workers at their word.** Behind one slow relay, two equal workers then traded cells for minutes, and two steps took 370 s and more in place of 263. Now a taker counts for at most twice what it has shown in its last 32 passes, a move costs three cells' time, and one cell is not divided.
  That also found [a relay whose own parcels starved](bugs/a-relays-own-parcels-starve.md).
- With that cap taken over the whole step, a fast worker that had been slow for 30 s was underrated for 12 s more.
- A lag of half a second of its believed rate is more than a limited worker's whole share. Its limit then ran out unseen, and cost a gap of 18 s.

## What stands in the way

- A slow seat is found 2 to 3 s after it has fallen behind, and its cells then need an entry and a new trip: 4 to 5 s in all, of which overlap hides half.
- A downlink shows only through its neighbours' outboxes and a parcel that is arriving, so a neighbour often sheds too.
- A line that is under 2.5 times too slow cannot be told from the noise of full lines within a step, and is left to the next deal's levelling. Many of the real tails are such.
- In the real job, a cell that moves sends its parcels again through links that are the bottleneck.
- A calm step is bound by its latency, and of that the microbatches' trip is 2 to 3 s. No way of dealing that I tried shortens it without lengthening the flow as much.
