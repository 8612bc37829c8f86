# Placing by the slowest stage

**The problem.** The planner [could not tell the best placement from its own](681-placing-for-runs.md), and gave its weakest stage to slow GPUs. Under churn, the worst steps followed its moves.

## The model

Each error was found by holding a prediction against real runs, or against [a simulator](780-every-volunteer-works.md#what-gained-nothing).

| It believed | It now goes by |
| --- | --- |
| Slices go to the links that slow GPUs leave free | The links alone, as the conductor's slices do. |
| One choice of bits serves all stages | Each stage's own, which a few sums find to within 15% |
| Guests make up for weak owners | The stage's own owners. Stages without a fast line had some of the longest rounds. |
| A stage that is done early has time for its round | The same pace for all. One overloaded stage had made all the others seem early, and so the step shorter. |
| A path can be full | 20% of slack |
| A path that has not been measured is boundless | A chance of 0.3 that it carries the fastest line's rate only up to a round trip of 70 ms |

`real-job-32` in the simulator, in s. The best known placement takes 9.1.

| | Planned from the true links, four seeds | From rates up to 20% low and no paths |
| --- | --- | --- |
| With the first three | 10.3 to 10.7 | 9.3 to 13.0, and 10.4 in the mean of six |
| And slack on paths | 9.3 to 9.6 | The same |
| And a norm of power 40 in place of 24, with less smoothing | 8.9 to 9.3 | 10.1 |
| And one pace for all | 9.2, 9.3 | 9.2 to 11.4, and 9.85 in the mean of ten |
| And the fear of far pairs | | **9.1 to 9.8, and 9.35** |

**On real processes only the first row was tried, and gained nothing:** 12.0 s against 12.1, in one run each, when parcels still left in the order of their making.
The simulator serves parcels strictly by age, which overprices thin paths.

Dealing in two or three layers, each with other neighbours, took a stage of four from 10.0 to 9.2 s where a path was in the way. It did nothing among 640, and would pair peers behind NAT, so it was not built.

## Moves

In three runs of `churn-42`, 26 peers were moved in 50 steps, and nearly each missed two steps. Five were joiners that had yet to do a microbatch, and one was moved back a step later.

- A move now costs the open steps besides the state.
- It must pay before churn has replaced 15% of the peers. That is 40 steps at most, as before, and 7 at 10% a minute.
- A peer that is fetching, or that a coming plan moves, stays unless a stage needs it.

These have unit tests, and **no run has compared them with the old rules**. Half of `everyone-160`, with 3% churn a minute and the death of 5%, moved nobody in 18 steps and aborted none.
But its steps took 10.0 s in the mean, against 7.3 before the deaths, and the planner expected 8.0 to 8.8. In stages of ten, a move might have paid.

## The leader's cores

With 545 at work, `everyone-640` took 9.7 s a step, where 350 had taken 8.8. Every death and arrival set off a search of about 3 core-seconds on all the leader's threads: 51 in four minutes, and none moved anybody.
Its machine was 68 to 81% busy, against 48%, and a step's first pass came 1.3 to 3 s after the commit that allows it, against 0.3 s in small runs. How much of that the searches caused was not measured.

A pipeline of 100 peers or more is now only refitted, in 0.05 s. It is searched when its cost has risen by 5%, when idling others could save that much, and at gaps that double from 30 s to 10 minutes.
My first version went by the cost alone. It would have left a slow line at work whose limit is found late, as eleven were at the start of `real-job-640`.
