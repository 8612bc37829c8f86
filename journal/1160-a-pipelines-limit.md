# A pipeline's limit

**The problem.** [The limits of 640 volunteers](591-where-the-time-goes.md) came from a linear programme that was not kept, and had no faults. The lab's own floors are for float32 vectors, and have everybody work:
for the real job they add up to 525 s. Drawn pipelines had six stages at most, no overlap, and no fault but churn.

**The choice.** `floor.StepS` is that programme, and the report of every real job has it, with `over_limit`. It shares nothing with the planner.

- For a given step it says how many of each kind of peer work at the ends and in the middle, and how much each kind owns. Anybody may rest. A bisection finds the least step.
- A part and a result each have log2(2 / noise) / 2 bits a value, which is 2.66 at 0.05. That is the least for normal values if the two share the noise. Real rounds send 3.
- It counts the packets' headers, but no latency, thin paths, shared ports, fetches or repairs. A peer may be split among stages, which flatters deep pipelines of few peers.
- With faults, each peer counts for the share of the scored time in which it could have worked, at its speeds of then. A joiner counts once its link could have fetched a state.
  One programme covers the whole run. One for each spell between two faults would be a little higher, but would take minutes with 231 faults.

| Calm limit, s | By hand, in entry 591 | Now |
| --- | --- | --- |
| `real-job-640` | 6.5 | 6.09 |
| `everyone-640` | 5.0 | 4.82 |

So it is 4 to 6% stricter. It sends fewer bits, and lets resting peers own.

**The draws** are the real job at a tenth of its size, on 1 to 16 stages of four peers or more, with 3% churn a minute, two hangs and two pauses of 3 to 45 s. GPUs differ up to thirtyfold, and links fortyfold.
They are sized by the microbatches alone. Sizing by the limit took 0.7 s a draw, as most draws are too heavy for one machine and are thrown away.

From the true links the planner expects 1.1 to 2.1 times the limit for seeds 41 to 56, before any fault, and 1.4 in the median. The worst has 63 microbatches on 12 stages, so one trip is most of its step.

## Five drawn pipelines

One run each, up to four at once on twelve cores of a busy machine, with under 0.01% late packets. The first four had [the new placement](1162-links-as-measured.md), [one clock](1110-one-clock.md) and the new shedding.

| Seed | Peers, stages | Mean step, s | Over the limit |
| --- | --- | --- | --- |
| 44 | 43, 5 | 16.7 | 1.93 |
| 47 | 47, 8 | 9.2 | 1.98 |
| 42 | 17, 4 | 11.9 | **2.19**; 2.20 before those changes, and 2.09 and 2.47 amid them |
| 55 | 40, 10 | 24 in steps 4 to 18, where I ended it unjudged | **about 5** |
| 53, before those changes | 63, 15 | 16.7 | **2.07** |

**So twice the limit is missed.** Calm steps take about 1.7 times it. Seed 55 had eleven deaths, and a stage of four lost its two best lines in turn. Each time its lines of 11 and 15 Mbit/s had to do the dead one's work again, in steps of 37 and 52 s.
A move cannot help those, as it holds only beyond the open steps.
