# All 640 at work

**The questions that need several machines.** The planner now seats slow lines, and pairs are assured their rates. One machine of 32 cores runs 160 volunteers at most.

1. With all 640 seated, a round has 80 members, half of them behind NAT. Do the relays, the leader and the joiners on slow lines keep up, and does the step get quicker?
2. [In `real-job-640`](626-the-new-step-at-640.md) three stages were thin, and rounds took four times their forecast. Is that over?

**The answers.** The system carries all 640, with no abort, but the step is no quicker for it. So the planner is right to rest the slow lines, by its own rule. The real job gained a fifth.

## Measured

One run each, on 29 or 30 machines of 8 cores, with the scenarios' churn and the death of 5%. Runs of over 30 steps also lose their leader.
The lab called every judged run overloaded, so **differences under half a second mean little**. It found every average right, and no promise broken. No step aborted in any.

| `everyone-640` | Steps | At work | On slow lines | Mean step, s | Tokens a second | Longest gap, s | Late packets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [Before](626-the-new-step-at-640.md) | 48 | 56% | 0 | 8.8 | 1,398,000 | 18.9 | 2% |
| The first rules for slow lines | 22 | 85% | 13% | 10.3 | 1,189,000 | 18.5 | 2.4% |
| **`7d8bbd5c`** | 48 | 56% | 0 | 8.7 | 1,419,000 | 13.4 | 2.9% |
| The same, with `idleToll` at 10, so that nobody rests | 28 | **99%** | 14% | 9.3 | 1,329,000 | 16.9 | 0.9% |
| `7d8bbd5c` with 3% churn a minute; not judged, and timed by its log | 34 | about 80% | | 11.1 | 1,110,000 | 19 | |

| `real-job-640` | Steps | At work | Mean step, s | Tokens a second | Longest gap, s | Late packets |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 40 | 19% | 15.2 | 270,000 | 24.5 | 2% |
| **`7d8bbd5c`** | 40 | 20% | 12.5 | 327,000 | 24.2 | 0.4% |

The aims were 1.5 million with nine in ten at work, 1.3 million with 3% churn, and 400,000. All three are missed.

- **Who rests is a near thing.** One build rested all 288 slow lines in one run, and only the slowest in another. With all at work, a calm step lives no longer (15.2 s against 15.9). But 20 steps of 25 then have a death, against 25 of 45, and each adds 2 s.
- **A step is bound by its latency.** With all at work, half of the workers have handed in after 8.5 s, and the last after 10.5. The round then takes 5 s for a vector of 8 MB. Two steps are open, so a second saved there is half a second a step.
- In the real job a calm step lives 22 s, from 28.5. Links are 56 to 64% busy, and a worker still waits 6.4 s for microbatches, and 5.5 for the round.
- The machine with all three coordinators was 53 to 66% busy. The leader's own share was not measured.

## A starved leader

In a first run of `real-job-640`, the hosts withheld up to 62% of some machines' cores, and the lead went round the coordinators for two minutes before step 1.
One stalled leader had 12,555 new streams waiting for its lock. Peers that get no answer dial again, the streams that they had given up stayed in that queue, and the heartbeats waited behind them.
Now 32 wait there at most, and the others leave when their peer does. The four later runs started without that, but their hosts may have been kinder, so the gain is not shown.
