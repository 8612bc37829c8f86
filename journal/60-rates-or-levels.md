# Rates for flows, or levels for links

**Problem.** Four times a second the leader sends every peer a rate for each of its flows. A prototype that got one
finishing time for each round, and no feedback within it, lost only 4 to 7% on `mixed-64`. So we meant to send less: one *level* for
each link that a sender cannot see, and only when it changes. Figures are taken as in [58](58-one-estimator.md).

## The two designs

Both leave [the uplink to its peer](59-steering-an-uplink.md), and both share out downlinks, ports and paths with `bandwidth.Share`.

- **Rates.** Each flow gets a weight and a ceiling. Classes of traffic come in order: what every flow needs to end with the round, parts,
  stand-ins and copies, results, filler.
- **Levels.** Each link gets the time by which its flows are to end, which stands until it is off by a twentieth. A sender divides what it
  has left for a flow by the time to the latest level on its way. It is in commit `a900153`; run the lab with `TRIAL_LEVELS=1`.
  That trial still sends each flow its level, and counts what it would have had to send.

| Median, worst | Rates | Levels | Levels that changed at a tick |
| --- | --- | --- | --- |
| half `fast-16` | **1.36**, 1.45 | 1.69, 1.70 | 96% |
| half `thin-paths-40` | **1.25**, 1.29 | 1.46, 1.47 | 88% |
| `rough-24` | 1.14, 1.30 | 1.19, **1.19** | |
| the same, four runs on one machine, 90% busy | **1.30**, 1.62 | 1.74, 1.86 | 42% |

## What we chose

Rates. We had expected levels to be as fast, and seldom to change. They were level only where slow uplinks hide everything else. In a round of a few
seconds a twentieth of the time left is less than one report's noise, so nearly every level changed at every tick. We did not trace why they are slower.
We believe that it is because a level has no classes, and so cannot put parts before the results that wait for them. The trial was tuned far less than its rival.

## What each would cost a leader of 8 stages of 1,250

This is arithmetic, for groups of 64 with 16 owners: 280,000 flows, and 10,000 downlinks. Only the estimator's tick was measured.

| | Rates | Levels |
| --- | --- | --- |
| Reports in, and the estimator | 78 ms of a core for each tick (`BenchmarkATickOfTenThousand`) | the same |
| Dividing the links | `Share` over all flows, for each of five classes | twice |
| Orders out, at four ticks a second | about 14 bytes a flow: 125 Mbit/s | about 8 bytes for each flow whose downlink's level has changed, as each sender must be told: 30 to 69 Mbit/s |

So levels would save half to three quarters of the orders, and nothing of the reports. A crowded leader saves as much by [ticking less often](28-ten-thousand.md).
