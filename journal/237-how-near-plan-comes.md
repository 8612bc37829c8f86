# How near `plan` comes

**Problem.** `plan` should be within 15% of the measured step. On the real job it was 12 to 25% short.

## One cause

We ran `real-job-32` twice, without overlap or faults. Its steps from the third took 14.5 and 13.7 s. `plan` said 12.1, but the conductor's own surveys said 13.9 and 13.3, by the same model.
The conductor gives the model measured rates, which were about 91% of an uplink and 94% of a downlink. `plan` gave it the lines' rates. For a pipeline it now takes those shares (`4706832e`).
A microbatch also took about 1.3 ms more than its compute. That includes the lab's own work, so we left it out.

Our first guess was that the first plan is made before the GPUs are timed. The surveys had the right time before the first step, so that was not it.

| | Before, s | Now, s | Measured, s | Short by |
| --- | --- | --- | --- | --- |
| `real-job-160` | 10.5 | 11.0 | [13.4 and 16.0](255-parcels-beside-a-round.md) | 18 and 31% |
| Without overlap | 12.2 | 12.8 | 16.2 | 21% |
| `real-job-640` | 10.5 | 11.2 | 12.8, overloaded | 13% |
| `narrow-160` | 30.3 | 31.1 | | |

**So the aim is still missed for 160.** The medians include deaths and joiners, while `plan` prices an undisturbed step of the first peers. How much of the rest that explains is not known.

## Drawn swarms

These are of `lab draw --pipeline`, by the median of steps 3 to 6, once each. The first ten ran before the change, at a load of 20 to 130 on 32 cores.

| Seed | 301 | 302 | 303 | 304 | 305 | 306 | 307 | 308 | 309 | 310 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `plan` then, s | 16.0 | 23.7 | 10.7 | 13.2 | 7.6 | 16.4 | 14.4 | 14.1 | 15.0 | 14.3 |
| With the shares | 16.3 | 25.3 | 10.8 | 13.1 | 7.8 | 17.1 | 14.5 | 14.4 | 16.0 | 14.7 |
| Measured | 15.9 | 26.7 | 10.7 | 16.3 | 7.9 | 15.9 | 15.6 | 15.5 | 15.3 | 14.8 |

Nine were within 12%, and are now within 8%. Seed 304 is 19% short: peers died in two of its four steps, and the other two took 12.8 s.

Ten more were to test the change. **All ten missed.** The load was then 200 to 430, which is the likely cause, though the lab called none overloaded. They have not been repeated on a quiet machine.

| Seed | 311 | 312 | 313 | 314 | 315 | 316 | 317 | 318 | 319 | 320 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `plan`, s | 17.7 | 25.5 | 24.8 | 13.6 | 12.9 | 15.2 | 8.5 | 16.2 | 19.3 | 16.3 |
| Measured | 25.5 | 37.9 | about 37 | 20.9 | 17.8 | 20.0 | 10.3 | 24.4 | 32.4 | 20.9 |

The lab gave four of seed 313's six steps no time, though it lists no death, lost microbatch or broken promise. We did not find out why.

## A plan for 640

The whole command took 0.74 to 0.84 s for `real-job-640`, 1.37 to 1.62 for `pipeline-640`, 0.99 to 1.02 for `cities-640`, and 0.56 to 0.70 for `commonweal-640`.
That is five seeds each of `1be06c02`, at a load of 15. We did not change the search, so this is no gain over the earlier 1.3 to 2.01 s.
