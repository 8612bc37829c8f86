# The switchboard: relays and direct connections behind NAT

**The problem.** With every volunteer behind NAT, which is the usual home, every step aborted, though all could reach the coordinators. A peer behind a firewall with one open port, or
behind a proxy, never counted, and made each of the others' rounds last 2.5 s in place of 0.2.

## Options

| Option | For | Against |
| --- | --- | --- |
| A peer inside the coordinator owns | Each vector crosses the organiser's link once each way | Vectors in the memory, and results on the disk, of the process that keeps the ledger. A seat that comes and goes with the lead. No help for one open port. Not built. |
| Peers relay frames for each other, as for fetches | Costs the organiser nothing | Needs an open peer, and that can change what it passes on. Not built. |
| libp2p, or QUIC with ICE | Gets through more routers | A second transport. The pacing reads the kernel's TCP counters. Not built. |
| **The coordinator joins two connections** | Nothing above `link` changes. TLS from end to end. The same meeting point serves for a simultaneous open. | Twice the bytes of owning |

The last was built. An organiser who minds the factor of two starts `peer --no-trainer`, which `status` suggests.

## Direct connections

Both ends dial the coordinator from a port that can be shared, are told where it sees the other, and dial that from the same port. Whether a router allows this is
itself proved by a dial: the coordinator plays the other end from a fresh port, at which it does not listen. That needs no second public address, as STUN's test does.

A cone cannot meet a symmetric NAT, so that pair uses the relay. If cones always owned, a crowd of symmetric homes would move from open owners onto the relay. So beside an open
owner they own only while that load, reckoned at the pace of the slowest uplink, is under half of the relay's limit, and until it passes 0.8. Those two figures are guesses, and were not swept.

## Results

`scenarios/behind-nat-16.yaml`, 6 MB, 8 rounds, one run each, side by side on a machine that was 77% busy. The floor is 4.97 s.

| Swarm | Median round | Worst | Against open ports |
| --- | --- | --- | --- |
| Open ports | 5.45 s | 5.49 s | 1 |
| 12 cones, single or double, and 4 symmetric | 5.78 s | 5.89 s | 1.06 |
| All symmetric: the relay alone | 8.28 s | 11.29 s | 1.52 |

The relay's own bound in the last is 2 x 15 x 48 Mbit / 200 Mbit/s = 7.2 s. Before, the last two aborted every step.

Three homes behind Linux's masquerading met directly when their routers dropped unasked packets. One with `fully-random` ports was found out by the trial. Of two routers that answer unasked
packets with a reset, one passed the trial, and its calls then fell back to the relay. All committed every step. No real home router was tried.

When those routers took a new public address in mid-round, eight times in turn, all 43 steps committed with the right average, and each move cost its round about 4.5 s.

`lab soak --nat` with 16 peers broke no promise in 93 rounds with 100 faults (seeds 1 and 3). With two stages (seed 2) one step of 23 aborted at the barrier after a cut, as one of 24 did without NAT.

## Eighty peers

With 80 peers, all behind cones, a round took 4.39 s, against 4.50 s with open ports. With 6 of them symmetric it took 6.62 s, which misses 1.15, and was not explained: the relay's own bound is 1.9 s.
In that run 3,000 pairs called at once, and the conductor was held up six times. The machine's load was over 100 on 32 cores, so the handshakes may not be the only cause.

| Try | Outcome, at a load of 100 to 230 |
| --- | --- |
| Connect a pair only when a flow needs it | Rounds of 5.9 s and 8.8 s, and still two hold-ups. Every move of a slice waits for a call. Not kept. |
| Eight spare calls at once for each peer, and half of the coordinator's cores for the switchboard's handshakes | No hold-up in three runs. The load slowed open ports about as much, so neither gain could be told by itself. Kept, as both are bounds. |
| A rate limit before the handshake | Not built: any stranger could use it up. |

No swarm of over 80 has been run behind NAT.

## What went wrong on the way

- **The slow rounds were not for want of a relay.** With the relay off they were still 2.5 s. Each step made the cut-off peer a member afresh, and gave it the 3 s appeal that is meant for a link
  that has just slowed. Now a peer that the last step dropped as cut off gets none: 0.19 s.
- **Any open peer closed the detours** in the first draft, also one that had no seat yet or was still fetching the state. That would have left a step with no owner.
- **Detours closed in mid-round** when an open peer had caught up. All slices moved, and a round of 2.8 s took 7.3. They now stay open until the step's end.
- **A failed dial is not at once a reason to relay.** Every cut and every death would land on the organiser's link, so a way that has worked is only redialled for a minute.
- **The lab's NAT only filtered**, and so would have let every pair meet. It now rewrites ports, and by default as a symmetric one, which keeps the old scenarios' meaning.

**Not done.** The planner does not know that relayed flows share one limit, and learns it as slow links.
