# The real job at true size

**The question that needs several machines.** The scaled scenarios code and copy a tenth of the true bytes. `real-job-32-true` has all of them, and its 32 peers want four cores each, so one machine of 32 cores cannot run it.
Do the peers keep up with their links then, so that a calm step is within 15% of `real-job-160`'s?

**No. A step takes 15.8 s, where `real-job-160` [took 11.8](771-where-the-links-stand.md).** The peers' cores are not the limit, and what is has not been found.

## Measured

One run each, on 17 machines of 8 cores, with packets of 15,000 bytes, so that there are as many as in the scaled scenario.

| | `3a963ff8` | `7d8bbd5c` |
| --- | --- | --- |
| Mean step after the third, s | 18.3 | 15.8 |
| A worker computes, s | 10.7 | 5.9 |
| It waits for more microbatches, s | 9.6 | 10.4 |
| From a hand-in to its average, s | 8.4 | 7.1 |
| Uplinks in use, at 400 and 1,000 Mbit/s | 49%, 32% | 44%, 38% |
| Their peers' cores | 0.9, 1.5 | 0.8, 1.6; 2.9 at most |
| The first commit, s | 100 | 186 |
| Late packets | not counted | 1.0%, and the lab called it overloaded |

The first run was not judged, as the judge did not end in time. Its computing was long because of [the lab's own trainers](760-a-cheaper-lab.md), so most of that gain is not the product's.

In the second, **step 1 aborted with no fault**: [a stage of two waited for the archive](bugs/a-first-step-waits-for-the-archives-states.md). The judge named no broken promise. The planner had predicted 11.3 s.
