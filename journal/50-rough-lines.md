# Rough lines: the lab meets the lines that homes have

The pacer had only ever met this emulator's steady links and 50 ms queues. Over another emulator, one upload in one
volunteer's house made every round 4 to 11 times its floor, and our lab could not show it. Before the estimator is
rebuilt, the lab needs deep buffers, jitter, wandering rates, stalls, bursts of loss, policers, changing routes and
other people's flows, and a judge that knows what each of them allows. This entry records how they were built, and how
the system did on them **before any change**. [The lab's page](271-how-the-lab-judges.md#rough-lines-and-households) says how to use them.

All runs were on one machine of 32 cores that other work kept 50 to 65% busy, and 100% at peaks. None was `overloaded`.
Each figure is from one run.

## The design

**A queue is kept in airtime.** The emulator's queue is one number, the time at which its wire is free. A rate that
changes while packets wait would need a real queue, and a timer for each change. Instead that number now counts the
line's airtime: the integral of its speed, which runs slowly while the rate is low and stops in a stall. The old
arithmetic holds unchanged in that time, and the result is turned back into clock time. A policer is the same account
without the wait. The judge's mean rate is a difference of two airtimes.

**The judge replays the draws.** The emulator could have logged every change of rate. But the floor would then trust
the emulator, and the history would grow with every line. The draws are a pure function of the seed and the peer's name
(`line.Trace`), and the history holds only the moment at which each line's clock started. That also settles several
machines: both directions of a line are worked out on its host's machine, and that machine's events are already moved
onto the leader's clock.

**A competing flow is the kernel's own**, from the peer's namespace to one more host on the same machine. A namespace
of its own for each house would survive the peer's power cut, but any peer may be hit, and the table of paths grows with
the square of the hosts. The flow's bytes are kept out of `sent_mb`. It ends with a reset, since an orderly close would
go on sending up to 4 MB of its buffer.

**A flow that runs for part of a round** needed a rule. Take a peer that needs 8 s alone, and a flow that ends after 4.

| Count the link | Floor | |
| --- | --- | --- |
| at its lowest rate, as for a throttle | 16 s | A flow that ends a moment into the round doubles the floor. |
| at its mean over the round | 8 to 11 s | The slower the system, the lower its floor. |
| at its mean over the floor's own time | 10 s | Taken. It is a fixed point, found by bisection. |

The first version took the mean over the floor with its round trip included. A test showed 1.284 s where 1.3 is right.

**The household's share** counts only while the peer moves vectors the same way. A threshold on the peer's bytes would
not do: the acknowledgements of a 60 Mbit/s download take a tenth of a 10 Mbit/s uplink. So the emulator counts
full-sized packets, which only bulk data makes.

## Is it right?

`swarmweave lab calibrate` sends evenly spaced UDP packets through each kind of line, both ways at once.

| | Asked | Up | Down |
| --- | --- | --- | --- |
| buffer, ms | 400 | 399.8 | 399.8 |
| least buffer, kB | 128 | 127.9 | 127.8 |
| policer: Mbit/s, kB, ms of queue | 12, 300, 0 | 12.00, 298, 0.3 | 12.00, 298, 0.3 |
| jitter: median ms, packets out of order | 5.5, 0 | 6.5, 0 | 6.5, 0 |
| wander: mean Mbit/s | 8.4 | 8.36 | 8.36 |
| slow wander and stalls, against the judge's replay, Mbit/s | 5.7 | 5.65 | 5.65 |
| stalls: % held for 10 ms, % lost | 20.1, 0 | 21.9, 0 | 22.3, 0 |
| bursts: % lost, ms | 18.1, 20 | 20.1, 20.5 | 20.1, 20.2 |
| drift: mean ms, one way | 10 | 10.7 | 10.7 |
| CUBIC behind 200 ms: Mbit/s, ms of queue | 12, 170 | 12.3, 167 | 12.1, 168 |
| BBR behind 200 ms: Mbit/s, ms of queue | 12, 20 | | 12.0, 26 |

A reroute by 80 ms made a round trip of 20 into 100.5. Ten seconds hold only a few hundred draws, so readings that depend
on chance are allowed three standard deviations more than the usual 5%. The tests hold a day of draws to 4%. In an earlier
run, at a load average of up to 38, one of the 60 readings was off: 21.2 ms for a round trip of 20. We had first guessed
10 ms for BBR's queue, and corrected that after seeing 27; it is there only to tell BBR from CUBIC.

One plain TCP flow over a 20 ms path got 0.80 to 1.00 of the judge's rate with CUBIC, and 0.83 to 0.99 with BBR, on the
six lines of `rough-24`, in 40 s. So those floors are within reach of TCP, but not always within 1.1.

## The system, before any change

The product's Go code was that of `88443f1`. Every round committed, nobody was omitted, and no promise was broken.

| From round 3 | Median | Worst | Median wait | Late packets | Machine busy |
| --- | --- | --- | --- | --- | --- |
| `household-16` | 1.16 | 3.92 | 11.1 s | 0.07% | 65% |
| `rough-24` | **4.16** | 4.92 | 79.2 s | 0.04% | 59% |

| `household-16`, rounds | Wait, s | Ratio | The household kept |
| --- | --- | --- | --- |
| undisturbed | 9.3 to 9.8 | 1.13 to 1.19 | |
| 3 to 10: an upload behind 50 ms | 11.3, rising to 15.1 | 0.69 to 1.19 | 0.35: 0.21 at first, rising to 0.44 |
| 11 to 13: an upload behind 1 s | 14.7, 63.6, 36.9 | 0.90, 3.92, 2.27 | 0.79 |
| 19 to 21: a BBR download at the largest owner | 9.4 to 9.7 | 1.14 to 1.17 | 0.88 |
| 24 to 30: after the reroutes | 10.3 to 25.7 | 1.24 to 3.09 | |

**The medians of `household-16` hide all this.** That of the contested rounds is 0.92, because behind a short queue the
peer takes more than its half. Judge it by the worst round, the rounds after the reroute and the household's share.
We had expected the other emulator's 4.1 behind the short queue, and did not get it. The wait was still rising when the flow ended.

**`rough-24` is far worse than expected**: the other emulator gave 1.36 on its rough lines. The wait rose from 43 s to 80,
by when the conductor believed that the LTE lines, of 16 Mbit/s on average, had 2. To find the cause, three homes of 16 Mbit/s
and three fast peers ran with one roughness at a time, for eight rounds of 10 MB, all ten swarms side by side:

| The homes' line | Median | Worst |
| --- | --- | --- |
| steady | 1.12 | 1.17 |
| a buffer of 900 ms | 1.10 | 1.11 |
| a policer | 1.11 | 1.13 |
| stalls | 1.11 | 1.13 |
| bursts | 1.12 | 1.20 |
| drift | 1.19 | 1.25 |
| wander | 1.17 | 1.40 |
| jitter of 5, 12 and 20 ms | 1.12, 1.17, **1.89** | 1.16, 1.20, 1.92 |

The log's many "slow paths" from the policed peers had made the policer our first suspect. Alone it costs nothing.
Jitter costs the most, though alone it does not reach 4, and we did not try mixtures.

**Jitter that keeps packets in order looks like a queue of our own.** Each packet waits for the slowest before it, so
the delay grows with the rate. A mean of 20 ms becomes 40 at 2 Mbit/s, and 77 at 16, each way, by arithmetic on full packets.
It costs no throughput, yet it shrinks when the sender slows down. An estimator that tests a delay by slowing down will
take it for its own, unless it also asks whether more bytes arrive when it speeds up.

Four rounds each, to see that they run: `thin-paths-40` took 1.43 to 1.75, and the random swarm 1002, in which two of
seven peers have fast LTE lines, took 6.7 to 7.4. Those two were on later code, after other work on the conductor.

## The soak and the simulator

`lab soak --rough --minutes 6 --peers 20` broke no promise in 45 rounds, where the same soak on steady lines made 88
and omitted nobody. **It omitted one peer from two rounds**: an LTE line was throttled for 3.1 s, and its peer was
dropped as too slow 4.3 s into the round, and kept out of the next.

The simulator has no packets, so its rough story is coarser. Rates, stalls and drift follow the same traces. A competing
flow takes its fair share and keeps a queue standing, and a burst costs a frame one round trip. Buffers and policers matter
only through that queue, and jitter is drawn for each frame, which makes it milder. Nobody may be dropped, and from round 3
none may take more than 1.75 floors and a second. **23 of the first 100 seeds fail**, all by that time:

| The seed has | Seeds | Failed |
| --- | --- | --- |
| nothing rough | 8 | 0 |
| only flows or reroutes | 30 | 4 |
| only rough lines | 15 | 3 |
| both | 47 | 16 |

On `9801fb6`, seeds 14, 35 and 90 are examples. A seed takes about 2 s. Both belong among the tests once the system passes them.

## Random swarms

`lab draw` draws the size and the floor first, and redraws the rest until one machine can run it. Redrawing everything
would favour small, slow swarms. Of seeds 1000 to 1199, 60 have over 32 peers, 108 path limits, 87 shared links, 113 NAT
and 126 rough lines. Seeds 1 to 40 have never been drawn.
