# Ten thousand volunteers

The aim: 10,000 volunteers on five coordinators, a round every 10 s, 1% churn a minute; commits within 1 s at p99, and
again within 5 s of the leader's death. At the start, 2,560 were too many.

**Where it stands.** In stages of 80, every step commits and nobody living is dropped. On one machine of 32 cores the p99
is **0.74 s**, in both of two runs. Spread over seven small machines it is **missed**: 1.20 s in the last run, and under 1 s in
one of four. Commits resume 1.4 to 2.4 s after the leader's death, but the last few stages of 125 need 5 s or more: up to 6.5.
In 8 stages of 1,250 it did not work, until [journal 80](80-large-stages.md).

## The load

`scripts/benchmarks/crowd`, or its pieces on several machines. Each volunteer enrols, keeps a TLS connection to every coordinator
through the peer's own code, and reports progress and traffic for every neighbour. Links are the main job's, ten times
as fast, so 50 MB move in 4 s. All stages finish at the same instant, and the leader is killed at that instant. A member
that dies stalls its stage until it is dropped, and the repair takes 1 s.

*Commit latency* runs from when a stage's last digest is due until its **last** member has the receipt. After a death it
includes up to 0.75 s in which the conductor waits to be sure, so the p99 cannot be much lower than that. The round in which
the leader dies is counted apart.

Left out: the round trips of a real network, the dial-back each minute, states, microbatches, and any link that
misbehaves. No real peer has yet run under a crowded conductor.

## Measured

On one machine of 32 cores, which had other work too, with `scripts/benchmarks/crowd 10000 125 18` twice and `10000 32 8` once:

| Stages | Commit: median / p99 / most, s | From the death: first / median / last stage, s | Leader: cores, mean / busiest second | MB |
| --- | --- | --- | --- | --- |
| 125 | 0.17 / 0.74 / 0.96 | 1.4 / 1.5 / 5.1 | 3.6 / 6.6 | 4,540 |
| 125 | 0.13 / 0.74 / 0.91 | 1.5 / 1.6 / 4.95 | 3.6 / 7.2 | 4,490 |
| 32 | 0.34 / 0.94 / 0.97 | 1.8 / 4.1 / 9.7 | 4.2 / 7.0 | 5,090 |

All other figures are of five coordinators on five virtual machines of 8 cores, and the volunteers on one or two more. The machines shared their
hosts with others, and their network is a tunnel in user space, which took half a core of the leader's.

| Volunteers | Rounds | Commit: median / p99, s | From the death: first / median / last stage, s | Leader: cores, mean / busiest second | MB | Mbit/s in / out | Follower: cores | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 640 | 6 | 0.04 / 0.33 | 1.1 / 1.1 / 2.0 | 0.5 / 1.0 | 420 | 11 / 12 | 0.10 | 210 |
| 2,560 | 6 | 0.10 / 0.72 | 1.7 / 1.8 / 5.6 | 1.8 / 2.8 | 1,390 | 43 / 42 | 0.16 | 640 |
| 4,960 | 6 | 0.28 / 0.72 | 1.5 / 1.8 / 5.4 | 2.8 / 4.8 | 2,310 | 75 / 73 | 0.25 | 840 |
| 10,000 | 10 | 0.49 / **1.20** | 2.4 / 2.9 / 5.8 | 3.6 / 5.6 | 4,460 | 114 / 83 | 0.43 | 1,830 |

The last row grows less than the others because the conductor is *crowded* there (step 5 below). Every run of 10,000
since that step:

| Rounds | Median / p99, s | From the death, s | Stages within 5 s | What was in the tail |
| --- | --- | --- | --- | --- |
| 8 | 0.46 / 0.86 | 1.9 / 2.1 / 5.6 | 116 | |
| 18 | 0.83 / 2.28 | 1.8 / 2.1 / 5.6 | 120 | One of the two machines of volunteers had 21% of its time stolen. I cut a second run on it short. |
| 18 | 0.55 / 1.70 | 2.2 / 2.7 / 6.5 | 121 | With fewer and smaller heartbeats, and rarer collections on the leader. One process of volunteers at a time, on one machine. I blamed its garbage collector, cut the next run short, and had it collect between rounds. |
| 10 | 0.49 / 1.20 | 2.4 / 2.9 / 5.8 | 118 | The round after the takeover, on that machine again. No other round passed 0.98 s. |

Every stage has members on both machines. In the last two runs, those on the faster one had their receipts within 0.75 s
in all but the three slowest unrepaired stages of any round. So the rest of the miss may be the generator's. That is not shown.

The late stages after a takeover are those in which a member had died too. A new conductor allows every peer a second
to find it and then three of silence, and the election comes before that. It is the same at 2,560.

## What broke, in order

| | Volunteers | Median / p99, s | From the death |
| --- | --- | --- | --- |
| At the start | 640 | 0.10 / 0.34 | 1.4 to 2.2 s |
| | 2,560 | 2.2 / 4.0 | 25 s; 22 of 32 stages never |
| After 1 and 2; four followers on one machine | 10,000 | 1.19 / 1.80 | never |
| After 3; the same | 10,000 | 1.23 / 2.02 | 19 s; most never |
| After 3; five machines | 10,000 | 1.06 / 1.46 | 3.1 to 5.5 s |
| After 4 | 10,000 | 0.83 / 1.54 | 1.7 to 5.3 s |
| After 5 | 10,000 | 0.46 / 0.86 | 1.9 to 5.6 s |

1. **One lock.** At 2,560 it was held 86% of the time. Reports now queue and are taken in batches, and the stages work side
   by side; two that share a moving peer take turns. The simulator, patched to do the same under the race detector, found one
   read that I had missed. Flows left their maps for tables. Every join had also made a plan, and every plan a new schedule
   for everybody, so surveys are now a millisecond apart for each peer.
2. **Relaying fed itself.** A peer without orders reports to the others, who relay, which slows the leader further: 5.4 GB at
   2,560. A follower now relays for at most 1,024.
3. **Hellos.** Each carries a 5 kB schedule, and went to every coordinator with every report until it was answered: 560 Mbit/s
   into each. Now it goes once, one way. A new conductor had also given up on them after a second, and moved slices on guesses;
   it now waits while they pour in. At the same time I bounded the flows that one tick paces, which alone changed nothing.
4. **Bytes and packets.** A round's receipts and schedules were over 100 MB in one burst, and the tunnel was at 100%. They are
   now compressed against the stream's last schedule, once for a stage. And a peer without orders tries one other coordinator at a time.

   | Bytes, for a made-up stage | plain | s2 | zstd, fastest (kept) | zstd, default |
   | --- | --- | --- | --- | --- |
   | schedule / receipt, 80 seats | 4,415 / 5,399 | 333 / 1,855 | 222 / 1,479 | 222 / 1,461, in thrice the time |
   | 1,250 seats | 71,144 / 86,990 | 9,818 / 39,559 | 2,544 / 22,250 | 2,469 / 22,934 |

   I expected this to meet the aim. The p99 did not move: the leader was also 85% busy while bytes moved.
5. **Reports.** Beyond about 5,000 peers, that bound has rates corrected twice a second and not four times. Peers now report at
   that beat too, and untroubled stages sit ticks out. This is a price: such a swarm notices a slow link later. With the limit forced down to one
   flow, the simulator found two ways in which a peer then came back a step too late. With both mended, 10,000 seeds passed. Of 3,000
   longer ones later, one ran 12 ms past its allowance in a storm of lost messages. Sitting ticks out was not the cause; I found no other.

Not built: fan-in through the followers. It would take the connections, half of the leader's time, off it, but every
follower's death would then be a fault for a fifth of the swarm. Nor was etcd ever the limit: 125 receipts at once were
stored in 10 to 180 ms, and a plan is 80 kB.

## Eight stages of 1,250

Two runs, and each committed 15 of 48 steps, with a median latency of 1.8 and 2.6 s. Neither recovered from the takeover.

- A schedule lists the whole stage, so its cost in all grows with the square of the stage's size. The first run's new leader
  took 1.2 Gbit/s of hellos and 22 GB. Now only about 128 peers of a stage show theirs, which made that 166 Mbit/s and 9 GB.
- Each stage loses a member every 5 s, and each death holds the whole stage for 3. One step took ten attempts.
- Each attempt has every volunteer decode 70 kB. In the second run one process of volunteers fell silent under that, so the
  generator cannot say what the coordinators alone would do.

It needs schedules and receipts for each group, and a commit that does not wait for another group's dead.
Stages of 312 still commit in time, but half of them are slow after a takeover.

## At 100,000

By arithmetic, in the order in which they would come:

1. **40,000: pacing.** A stage's turn comes every 2 s, and a gauge discards a sample that long. Links are no longer measured.
2. **50,000: the loop** that sorts reports and posts orders is one goroutine, and takes a fifth of a core at 10,000.
3. **65,536:** the unit's limit on open files. **82,000:** 1,024 stages of 80 are all that a run may have.
4. **The leader's machine:** 36 cores, 45 GB and 1.1 Gbit/s, and 550 MB of hellos at a takeover.

The ledger would hold: a plan of 800 kB, and 7 MB of receipts a round, though only the last 35 rounds' would be kept. So the
next step is to spread the stages over the coordinators, with an epoch for each.

## With the faster failover

One run at `3c7819a`, `scripts/benchmarks/crowd 10000 125 18`, on a machine that other work also loaded: all 2,250 steps committed, with
a p99 of 0.78 s. After the leader's death the first stage committed in 3.2 s, the median in 4.3 and **the last in 7.6**.
On the idle machine, at `49234c9`, the p99 was 0.74 s, and those three times were 1.4, 1.6 and 4.98 s.
