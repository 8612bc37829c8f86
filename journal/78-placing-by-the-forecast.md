# Placing by the forecast

## The problem

Placement had arithmetic of its own for averaging, from before there were guests, a risk or targets. In `few-owners-120`, with two
owners away, it predicted steps of 52 and 70 s that took 30 and 23, and moved peers to mend what guests had already mended. With a
target it took every vector to have four bits a value. And for deaths it had a constant: a quarter of one repair.

## Options

| | |
| --- | --- |
| Ask the all-reduce's planner about every stage that the search tries | Not built. A cut takes about 2 ms, and a search prices some 300,000 stages. |
| Search by a cheap guide, and let the planner choose among the finalists | Not built. There would still be two models, and the one that does the searching would be the wrong one. |
| **An outline in package `forecast`, and a test that holds it to the planner** | Kept. |

An outline is made from the same `Round` as a forecast, and its risk is the same integral. It takes the chunks to be dealt
perfectly, so it needs no flows. Its bisection over the owners' links is the old one from `placement/averaging.go`, which has moved
and now counts each member's own bytes. So the two *can* disagree, but not unnoticed: over 200 random stages of 4 to 80 peers,
`TestAnOutlineCostsWhatThePlannersCutDoes` finds them this far apart. Those stages have no shared links or thin paths. [Others were added later](94-tenure-nat-and-the-crowd.md#why-the-outline-stays).

| | Median | Worst |
| --- | --- | --- |
| The round's end | 0.0% | 1.6% |
| The same with its risk | 1.2% | 11.6% |

## What a step now costs

- **Guests.** The owners of the whole run need some time for all stages together. A stage takes its own owners' time, but no
  more than the planner tolerates above that one before it invites guests. A stage without an owner is unsafe, and no longer broken.
- **Deaths.** Any member's costs a second result, and the best owner's its share again. A pipeline waits for the worst repair in
  any stage, less the time by which that stage is done early. The chance of dying is the run's own over the last five minutes.
  Each peer has its own, [by its tenure](94-tenure-nat-and-the-crowd.md).
- **Targets.** Each peer sends the bits that package `precision` wants of its link. If the owners cannot carry them, a real round
  gets coarser, and the model's gets longer. So placement sees that loss, and its prediction is then too long.

## Wrong guesses

- **Counting on guests for repairs.** A stage with few owners was then no worse off, and the search gave one stage six times
  the owners of another. A repair is now priced with the stage's own owners, and as no longer than the round.
- **The same risk for stages that only average.** The search put the very slowest uplinks into one stage with most of the owners, for
  a gain of a fraction of a percent that rested on exact estimates. Such stages do not wait for each other, so the worst one's risk counts,
  and the even mix is kept unless the search gains 0.5%.
- **One flaw for "one peer or one site".** A stage on one site lost nothing by shrinking to one peer, which needs no averaging.
  The simulator showed such a plan. They are two flaws now.

## The microbatches, stage by stage

The old model gave the pipeline one time, and each later stage a head start of up to one fill. We ran the product's stations and dealer in
made-up time on 60 swarms from `lab draw --pipeline` (seeds 1000 to 1059) and a dozen scenarios, planned and placed by chance. The pipeline's time was
good on planned layouts, but the head starts were about twice too long, and steps of random layouts were up to 30% too long.

The model now follows the microbatches out and back (`placement/step.go`). A stage ends when it has done its own work and has had the last gradient.

| On the 60 planned swarms | Mean error | Beyond 10% | Step, against the old model's plans |
| --- | --- | --- | --- |
| The old pipeline, with the new averaging | -5.1% | 9 | 1.000 |
| Stage by stage, fitted to the old model's plans | -8.9% | 25 | 1.004 |
| With soft maxima, fitted to both | -5.2% | 7 | 0.994 |
| A gradient waits longer in a busy stage; fitted to all three | -4.5% | 7 | 0.998 |
| With stages of a size (kept) | -4.3% | 6 | 1.002 |

**The second row was my wrong guess.** It fitted far better, and predicted worse: the search loaded every stage until it was just
not the bottleneck. A model must be fitted to the plans that it makes itself. And **none of this made steps faster.** It is kept because it
says when each stage hands in, which the risk and the idling need, and because its worst error over all the layouts fell from 30% to 15%.
It has eight fitted constants where the old had two. In these runs the averaging was not simulated, but added from the model.

## Filling and draining: nothing gained

They are still a quarter to a third of a short step. Mean steps over 40 of the same swarms, in made-up time, against the rules as they are:

| Change | Step |
| --- | --- |
| Gradients first while the next stage has a queue, at five settings | 1.000 to 1.018 |
| Gradients always first | 1.050 |
| A queued microbatch counts 1 or 6 more, and not 3 | 1.002, 1.014 |
| Slow peers are shunned half or twice as long before the end | 1.013, 1.008 |
| A peer's own delay counts in the choice | 1.005, 1.016 |
| A window of 1.8 or 3.5, and not 2.3 | 1.015, 1.007 |
| Four layers of edges, and not two | 1.016 |

The plans were made for the present rules, which favours those a little. These were trials of a few lines, and were not committed.

## On pipelines that it had never seen

The model was frozen at `5948080`. Seeds 1 to 20 of `lab draw --pipeline` were then run once each, on virtual machines of 4 cores with the peers'
disks in memory: five steps as planned, and three with `--placement random`. No promise was broken, and nobody was omitted.

| | |
| --- | --- |
| Median step predicted within 10% | 18 of 20. The other two were 10.8 and 11.7% too short. |
| Random placement over planned, both with weighted microbatches | 1.04 to 1.44, and 1.15 on average |
| Mean error on the 11 runs in which no plan idled anybody | 5.1%, and 10 within 10% |
| The old model's, for the same plans | 3.9%, and all 11 within 10% |

So where the old model applies, it predicts these swarms no worse. It cannot read the other nine runs. And placement is worth 15% on top of
weighting, which is what it was worth on `pipeline-640` before: when compute, links and NAT are independent, most of a step is what it is.

    swarmweave lab draw --pipeline --seed 1 > drawn.yaml
    swarmweave lab run drawn.yaml --out out/planned --rounds 5
    swarmweave lab run drawn.yaml --out out/random --rounds 3 --placement random

## What the search costs

On three idle virtual machines of 4 cores, six times each, a plan for `cities-640` took at most 1.39 s, and a replan after 5% had left
at most 0.73 s. That replan was at most 2.7% slower than a fresh plan, which is [no longer so](94-tenure-nat-and-the-crowd.md#where-placement-stands).
Before, on a busy machine, they took 0.9 and 0.06 s: the risk is an
integral, and a replan now searches from two starts for each of two cutoffs.

Of 120 swarms of 10 to 12 peers, 115 were placed as well as exhaustive search would, and the worst was 0.5% above it. That is for the peers
that the plan idles: the choice of those is not searched exhaustively.
