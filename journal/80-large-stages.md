# Eight stages of 1,250

[Journal 28](28-ten-thousand.md) left this undone: 10,000 made-up volunteers in 8 stages committed 15 of 48 steps, and never
recovered from the leader's death. The aim: every step commits, with a p99 latency of at most 2 s, and all stages commit
again within 10 s of that death.

**Where it stands.** Both times are met in all four runs. Every step committed in three; **in one, a step of 96 was not seen to commit.**
[Journal 94](94-tenure-nat-and-the-crowd.md#the-crowds-lost-step) goes on from there.
These are of `scripts/benchmarks/crowd 10000 8 ROUNDS` on one otherwise idle machine of 32 cores, half of which it uses:

| Commit | Steps committed | Commit: median / p99, s | From the death: first / last stage, s | Leader: cores, mean / busiest second | MB |
| --- | --- | --- | --- | --- | --- |
| `e31c15e` with a cheaper generator, under a profiler | 48 of 48 | 0.61 / 1.94 | 2.8 / 5.7 | 5.2 / 7.7 | 4,420 |
| `270d897` | 96 of 96 | 0.50 / 1.32 | 2.3 / 7.0 | 4.9 / 8.0 | 5,020 |
| `270d897` | **95 of 96** | 0.50 / 1.24 | 2.6 / 5.4 | 5.0 / 8.5 | 4,670 |
| `270d897` | 96 of 96 | 0.50 / 1.88 | 2.1 / 4.3 | 5.0 / 8.3 | 4,440 |

Before each run of `270d897` came one of `b812892`, of four rounds, in which no volunteer saw any step decided.
No living volunteer was dropped. With fewer than 100 steps, the p99 is the worst. It leaves out the missing step.
The crowd goes home 10 s after the last round opens, and a chain of deaths has made a step last 15.7 s. So the missing step was probably
a last one that was still being repaired, but its logs were not kept, and that is not shown. The seed of the deaths is fixed, and
no run was on several machines.

## Finding the cost

`BenchmarkConductor`, in `internal/lab/crowd`, joins the crowd's volunteers to a conductor with no network and a made-up
clock, so a profile shows the conductor alone. Its stages take turns on one core; a real leader runs them side by side.
These figures are single runs on a machine that other work loaded, so differences below a half mean little.

| Volunteers in 8 stages | Cores | Longest tick, s |
| --- | --- | --- |
| 640, 40 s rounds, at `b454166` | 0.25 | 0.08 |
| The same with the new estimator, forecast and planner | 0.18 | 0.09 |
| With 32 deaths at once and half the links unproven | 0.24 to 0.28 | 0.19 |
| With 40 thin paths from every peer too | 0.5 to 0.7 | 0.26 to 0.44 |
| 10,000, 4 s rounds, before | 6.7 | 2.6 |
| With few owners, excerpts and levels (`c158bad`) | 1.3 | 0.6 |
| The same after the planner had learnt to try more deals | 2.5 | 4.0 |
| With one candidate in a large stage, and four stages in a tick (`e31c15e`) | 1.8 | 1.1 |

The main job was never in danger. At 10,000 the profile was flat: nearly everything was some pass over the flows, and
there were 1.3 million. The planner had chosen one butterfly over 64 owners, each with 1,249 connections, since a flow
cost it nothing.

## What changed

A stage of more than 256 seats is *large*. Below that the simulator's fingerprints were the same before and after
`c158bad`, so nothing that was measured on real links has changed.

**Fewer flows, rather than faster passes.** I began with tables and cache misses, which could have given a factor of two or three.
But the slowest uplink sets the round's time, and four strong owners serve a group of 64 in that time. So a large stage
starts from four owners a group, and doubles them while that would gain a tenth of the round. The crowd gets 80 owners and,
by arithmetic, a tenth of the flows. The price is up to a tenth of a round, and larger slices to lose. A stage of equal links gets
all its owners, and all their flows: that case is not measured at this size.

**Excerpts.** Three ways to stop schedules and receipts from growing with the square:

| Option | Verdict |
| --- | --- |
| Send only changes | The shorthand did so already. Hand-ins are random and new in each step, so a receipt still took 22 kB a peer. |
| Have peers pass them on | It moves the square to the peers, and puts a second protocol before every commit. Not built. |
| Tell each peer only what it has to do with | Kept. |

| Bytes, before compression | 315 seats | 1,260 | 5,040 |
| --- | --- | --- | --- |
| A whole schedule / receipt | 19,033 / 15,891 | 76,943 / 64,396 | 312,323 / 262,156 |
| A member's excerpts | 3,747 / 3,182 | 3,762 / 3,182 | 3,823 / 3,182 |
| An owner's schedule, without mirrors | 4,104 | 5,470 | 10,991 |

An owner's grows with the number of groups, since it does exchange means with each. Seats keep their numbers, so the member
hardly changed. A new leader needs a whole schedule, so some 64 witnesses in each stage get one; stitching excerpts of
different attempts together looked like a way to lose a promise.

The trap was the trainer's receipt. Our own client summed the members' weights, and a sum over an excerpt would differ from
peer to peer without a word. So receipts now carry their totals, and Python's `receipt.members` raises an error in a large stage.

**Levels.** The leader no longer gives each flow of a large stage a rate. A sender gets two times and a bound, and divides what
it has left by them. The leader still reads every flow's report, and adds the flows up by link, to find those that would overfill one.
In the simulator, with stages of five counting as large (`lab sim --large`), the attrition story's wait / floor was 2.00 at the
median and 2.65 at p99, against 1.90 and 2.80 without; 58 of 60 rough seeds passed either way.
After the planner's later changes, 100 fresh seeds gave 2.05 and 3.00 against 1.90 and 2.90.
With 32 real peers on emulated links, in groups of at most 12, a build in which that counted as large took a median 1.17 times the floor
(1.14 to 1.19), and the usual one 1.13 (1.07 to 1.18). That is one run of six rounds each, on a busy machine, with the deaths of an owner and of the leader.
Every average was right.

**A bounded tick.** With all that, three real runs at 10,000 still committed only 11 to 14 of 48 steps. The benchmark, whose clock
waits for the conductor, had hidden a loop: a slow tick makes peers look silent, and each silent peer costs another plan. And one
revision could try dozens of candidates. A large stage now revises only if boundless owners would gain enough, tries one level, and
stops at the first deal that will do. It asks once in a tick whether to presume a kind of peer dead, and invites no guests while it has owners to spare.
I read that loop from the code and from the benchmark's longest ticks, and changed all this at once, so which part mattered most is not shown.

My first bound went too far: one deal, among two takers for each group (`e31c15e`). Six of 40 attrition seeds then missed a deadline or aborted, as two
modest peers were given all of a dead owner's chunks. With the present rule, 60 of 60 pass.

**Smaller things.** Compressors are kept, not made for each excerpt (430 µs and 700 kB, now 48 µs and 4 kB). Stages recover from a takeover
before they work side by side, and not while they take turns. And every peer dialled the dead leader three times a second, which took about a
fifth of the generator's time. A line that is not needed now backs off, to five seconds at most.

## What is left

- One leader still hears every report, and forecasts every flow.
- The ledger keeps whole receipts and memberships, and takes 8 MB in one write. [20,000 seats fit](bugs/seats-fill-a-write.md).
- A rehearsal is paced flow by flow.
- `lab sim --story averaging --target --large --seed 873` drops a sound peer from a first step on unmeasured links. It passes without `--large`.
- No real peers have averaged in a stage of more than 256. They have done so in a smaller one that counted as large.
- A made-up volunteer that dies during a repair stalls its stage, though a real one's parts would be safe by then. I left that as it was, so the crowd is
  harsher than life: a step can take six attempts.
