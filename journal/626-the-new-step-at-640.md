# The new step with 640 volunteers

**The question that needs several machines.** [The new step](530-the-new-step.md) has run on real processes with 48 volunteers, and a machine of 32 cores is full with 160.
With 640, a death comes in almost every step, and one leader deals and follows 48,000 cells. Does every step then still commit, and can the leader keep up?

## Measured

One run each, on 30 machines of 8 cores, with the scenarios' churn, the death of 5% at once, and that of the leader. **Both were overloaded**: 2% of the packets were late, where 1% is the bound. So the times are rough.
The lab found every average right, and no promise broken. The old figures are [those of `009f696a`](591-where-the-time-goes.md), with as many machines.

| | `everyone-640`, `009f696a` | `f8bd0b8c`, seed 41 | `real-job-640`, `009f696a` | `4136e8d5`, seed 32 |
| --- | --- | --- | --- | --- |
| Steps aborted | 10 of 45 | **0 of 48** | 4 of 37 | **0 of 40** |
| Longest gap, s | 78 | 18.9 | 99 | 24.5 |
| Mean step, s | 15.3 | 8.8 | 19.6 | 15.2 |
| Tokens a second | 805,000 | 1,398,000 | 209,000 | 270,000 |
| Volunteers at work | 56% | 56% | 20% | 19% |
| Work done again | | 0.2% | | 0.9% |

The second build is that commit as it was before a rebase, and has the links' changes of entries 680 to 682. Its peers were ready after 64 s, and the first's after 118.

The leader keeps up: in `everyone-640`, the machine that had all three coordinators was 48% busy.

## What is left

No more volunteers work than before. How much of the gain is from quicker calm steps, and how much from fewer aborts, was not measured.

- In `real-job-640` a calm step lives 28.5 s, and two overlap. A worker computes for 5.5 s of it, waits 9.4 s for more microbatches, and 7.3 s for the round. Its link is busy for half of the time.
- From a hand-in to its average takes 9.9 s in the median there, and 5.8 s in `everyone-640`. The forecast is 2 to 3 s, as it counts on links that parcels do not share.
- Stages 0, 6 and 7 had 5 to 14 members, and the others 15 to 21. Stage 6 or 7 had the worst round in 33 of the 40 steps.
- Lines of 20 Mbit/s or less did none of the work in either.
