# Searching and replanning

## The problem

DT-FM's genetic search takes six minutes for 64 devices. A coordinator has a second for 640. Both its cost and ours
are maxima, so most single moves change nothing, and a blind search wanders.

## What was chosen

Simulated annealing from constructed starts, bounded by a count of tries so that a seed always gives the same plan
(`internal/placement/search`). The starts cut a nearest-neighbour tour into 1, 2, 4, ... lanes: one lane keeps each
stage local, many keep each lane local. The planner adds an even mix, and one with the slow links at the ends.

Stages of over eight peers are searched first with a *rough* cost, which forms no groups and matches nobody, and
then briefly with the exact one. Each part was taken out in turn (`cities-640`, predicted step, seeds 0 to 3):

| | s |
| --- | --- |
| as built | 68.96, 68.60, 68.39, 68.60 |
| no exact pass | 68.86, 68.71, 68.55, 68.78 |
| random starts | 68.89, 68.92, 68.98, 68.96 |
| hard maxima in the rough cost | 68.80, 68.78, 69.18, 68.71 |
| no tries in the rough pass | 70.02, 69.67, 70.00, 70.40 |

Under our cost only the rough pass matters much; the rest is near the spread between seeds, which is almost 1%.
Under DT-FM's cost the tour is everything. Without it the totals were 8.11, 38.30 and 63.17 instead of 3.440,
34.802 and 49.218 (datacenter, regional, worldwide).

## What failed

- **Reordering stages as one move among many.** At 640 devices a try is too dear: the total stuck at 61.79. Now the
  same search first runs over whole stages, with each price remembered. At the heat meant for peers that gave 60.93,
  and at a tenth of it 60.742.
- **The matching took 62% of a 10,000-peer plan.** I blamed raising its limit in small steps, and was wrong: that
  happened some 30 times a boundary, against up to 230,000 displacements. Following the cheapest full column leads
  into the crowd. Following the dearest took the plan from 14.3 to 9.3 s. Seating the hardest rows first gave 8.5 s,
  but took 640 peers from 1.4 to 2.0 s, and was dropped. Fewer tries and one matching less gave the rest.

## Replanning

[Journal 79](79-idling-and-replanning.md) has since removed the cap, and changed the tolls.

Joiners go where they help most. Then a downhill search may move up to 5% of the others. Each move pays a toll, and
its share of the stage's work for as long as it fetches the state, spread over 20 steps. Moves that would leave a
stage's weights on fewer than two sites are ruled out, unless another stage cannot work without them; the last copy
never moves. The result is taken only if it mends a flaw or gains 1%.
I first asked for 2%, which was too timid. Over 100 losses of 5% from `cities-640`:

| least gain, toll a move | median step | worst step | replans with moves | most moved |
| --- | --- | --- | --- | --- |
| 2%, 0.1% | 71.08 | 73.24 | 1 | 4 |
| 1%, 0.1% | 70.87 | 71.95 | 22 | 9 |
| **1%, 0.05%** | 70.72 | 71.67 | 34 | 11 |

## Results

On 4 cores of a busy machine; each figure is the worst of its runs.

| | runs | result | time |
| --- | --- | --- | --- |
| `cities-640` | 10 | step of 68.97 s | 0.80 s |
| the same, grown to 10,000 | 2 | step of 69.45 s | 4.1 s |
| replan after 5% leave | 60 | 2.0% moved; cost 2.9% and step 3.2% above a fresh plan | 0.08 s |
| 10 to 12 peers, 3 or 4 stages, against exhaustive search | 240 | 238 optimal; 0.30% above | |
| DT-FM's five cases, shuffled | 10 each | 3.440, 49.504, 16.087, 34.802, 49.218: ties | 0.12 s |
| DT-FM, 640 devices | 10 | 60.742: a tie with one region a stage | 0.84 s |

```sh
go test ./internal/lab/planning -run - -bench . -benchtime 10x -scenarios FOLDER
go test ./internal/placement -run - -bench Exhaustive -benchtime 240x
go test ./internal/placement/search -run - -bench DTFM -benchtime 10x -data FOLDER # at 3a963ff8; it has since been deleted
```

After [the model changed](10-the-cost-of-a-step.md), and a start with the slow links last was added, on 4 idle cores:
0.68 s for `cities-640`, 3.4 s for 10,000 peers, and 0.04 s for a replan that moves at most 2.5% and costs at most 2.3%
more than a fresh plan. All 240 small swarms were optimal, and DT-FM's totals were the same.

With a state, a peer that has moved within 100 steps is moved again only to mend a flaw or halve the step. A soak had
moved three peers twice in 29 steps, and each move costs its peer a step.
