# The last runs of 640

**The question that needs several machines.** A machine of 32 cores is full with 160 volunteers of these jobs. What do 640 do on the round's final code, [now that the planner seats slow lines](946-seating-all-640.md)?

1. Does `everyone-640` reach 1.5 million tokens a second with nine in ten at work and no abort, and 1.3 million with 3% churn a minute?
2. Does `real-job-640` reach 400,000?

Thirty machines of 8 cores are the fewest that will do, as 27 [were overloaded](263-the-last-runs-at-scale.md).

**The answers are no.** All 640 can work, and no step of 136 aborted, but all three rates are missed.

## Measured

One run each, with the scenarios' churn, the death of 5% and that of the leader. The hosts withheld up to 49% of a machine's cores, and some machine of each had over 1% late packets. So **all were overloaded**.
The judge found every average right, and no promise broken.

| | Build | Steps | Mean step, s | Floor, s | Tokens a second | The aim | Longest gap, s | At work | On slow lines | Late packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `everyone-640` | `6cf2f2e1` | 48 | 9.62 | 5.0 | **1,277,000** | 1,500,000 | 17.2 | 100% | 13% | 0.3% |
| With `--churn 3` | `3e92ab51` | 48 | 11.13 | 5.0 | **1,104,000** | 1,300,000 | 20.2 | 85% | 15% | 0.8% |
| `real-job-640` | `3053e163` | 40 | 14.40 | 6.5 | **284,000** | 400,000 | **29.5** | 20% | 0 | 3.2% |

[The runs before](821-all-640-at-work.md) had 1,419,000 with 56% at work, 1,110,000 and 327,000, on other machines. So seating all has cost up to a tenth of the tokens.
The real job is 13% slower, with the same fifth at work. It had eight times the late packets, and its busiest trainers, which only sleep, took 9 s at the end against 6.5 at first. So the hosts may be the cause, but no run shows that.

## Where `everyone-640` loses

- **Deaths.** 34 steps of 45 had one. Such a step lives 18.0 s from its first pass, and a calm one 14.8. Noticing takes 1.6 s of the difference, so the rest is the repair and a second result.
- **The leader's death.** Steps 4 to 29 took 8.4 s, which is 1.46 million tokens a second. Steps 31 to 48 took 10.9. They had more deaths, fewer workers and a leader in Tokyo, and those were not told apart.
- **A step's first pass comes 1.2 s after the commit that allows it**, where 160 need 0.5. That is a third of a second a step. How much is the leader's, and how much the lab's trainers', was not measured.
- The leader took 2.2 cores in one sample.

A third open step would hide both the deaths and the round, and is the next thing to try. What it costs in learning is unknown.
