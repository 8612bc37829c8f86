# Placing by links as they are measured

**The problem.** From the true links the planner expects 9.6 s a step for `real-job-640`. A run of `6405d6a1` took 15. Its first plan had 94 slow lines at work, and the second 130 more. Those rested only from step 5.
The stages had been made for that crew, so they then had 7 to 29 workers, and evening them out took 20 moves and six steps.

## What the planner is shown

Two stages of `real-job-160` have as many members as those of 640. After their rehearsal, on one machine:

| Uplink, Mbit/s at a tenth | Peers | Never full | Read: least | Median | Most |
| --- | --- | --- | --- | --- | --- |
| 1; 2; 5 | 24; 48; 32 | 0 | 0.7; 1.6; 3.8 | 1.0; 1.9; 4.7 | 1.3; 2.7; 5.9 |
| 10 | 24 | 1 | 6.6 | 9.0 | 10.4 |
| 40 | 20 | 2 | 19 | 38 | 42 |
| 100 | 12 | **6** | **40** | 82 | 96 |

I drew each of the 640 peers' figures from those of its kind, planned from them, and priced the plan on the true links. That is the planner's own model, so it shows only what the measuring loses.

| `real-job-640`, s a step | Four or six draws |
| --- | --- |
| From the true links | 9.6 |
| As measured, with the toll of the next section | 11.4, 11.7, 12.3, 12.1 |
| A link that was never full is like the usual one that was, and is as fast | 9.6, 11.3, 11.6, 12.0 |
| And it may rest, if eight that read like it were full | 9.6, 9.7, 9.8, 10.0, 10.3, 9.7 |
| **And the fear of thin paths is summed over the boundaries** | **9.6, 9.7, 9.8, 9.7, 9.7, 9.7** |
| In its place, the worst boundary's fear counts in full | 9.6, 9.8, 9.8, 10.4, 10.3, 9.7 |
| In its place, five times the exact search | 9.7, 12.2, 9.7, 12.8, 9.7, 9.7 |

- **One slow line at work doubles its stage's round**, from 3 to 6 s, and every step waits for that. Nobody was idled on a link that had never been full, and among 512 slow lines there are always a few such.
  In the run, the prediction went from 10.1 to 12.3 s and back as one line of 100 Mbit/s was woken and rested.
- With a longer search and the worst boundary alone, the planner found layouts that were thin at every boundary.
- `everyone-640` is at 6.8 s with and without the first change, for 6.5 from the true links.

## The toll for resting

[It had been raised](946-seating-all-640.md) to half the share that rests, so that errors of measurement would not rest the slowest 15% of `everyone-640`. In the real job that made resting 80% cost 41% of a step, and resting 45% only 23%.
So a plan that was 15% slower won. The toll now stops growing at 45%.
I first stopped it at a fifth. But on the figures of a run of `bad-evening-640`, resting 46% was predicted to gain 9% at the start, and 17% while some fast lines were throttled, so nearly half would have rested.

## One stage

A round was priced as if parcels took 58% of the first stage's links, though a single stage has none. With very unequal GPUs, 12 of 30 volunteers rested, among them four of the six fastest, for a predicted 10.4 s. Now all work, for 8.1.

## What gained nothing

**A third open step in the model.** Plans made for three open steps were within 3% of those made for two, under the model for three, in nine drawn pipelines and `everyone-640`, and better in five. So the planner is not told the depth.

**Pricing a late stage's round as the others'** was built, and is not kept. In a run of `bad-evening-640` the last stage had 32% of its work on lines of 20 Mbit/s or less, and its round's forecast was 4.8 s against the others' 3.1.
The model has two faults there. It reckons a slow line's share for the stage's own flow, where the stations go by the pipeline's: with `max(l.busyS, an even stage's)` in `coding`, it gives 4.5 s against 2.7.
And it counts on a late stage's lead, which is gone after a slow step. With both mended, the predicted step fell from 7.6 to 7.05 s.
The next runs, which had other changes too, showed no shorter step. Their last stages still had 20 and 28% on slow lines, with forecasts 1.3 and 1.2 times the others'.
