# Paced from the plan, or driven by credits

**Problem.** The conductor sets every flow's rate, four times a second, from reports that are half a second old. A
receiver knows at once what it lacks and what has come. Would it do better to let receivers drive, as data-centre
transports do?

Journals 31 to 35 share their test swarms. Unless a row says otherwise, a figure is one run's median of wait / floor
from round 3 on, on a virtual machine of 8 cores. Like runs differ by about 0.03, and more on `fast-16`. The code
changed between rows. The rivals' commits are the code that was measured, carried onto a later tree.

| Swarm | |
| --- | --- |
| half `mixed-64` | That scenario with every rate and the vector halved. |
| small stage | Every eighth peer of `commonweal-640-small`, as one stage of 80, without churn. Rounds take 6 s. |
| main stage | The same with 25 MB and 1,500-byte packets. Rounds take 23 s. |

## The rival

It is in commit `6bd0984`; run the lab with `TRIAL_CREDITS=1.5`.

- A receiver grants credits as fast as its downlink takes frames, to each sender in proportion to what that one still
  owes. It reckons the shares anew every 50 ms.
- A sender may hold 1.5 round trips' worth. What it cannot use goes to the other senders.
- A sender divides its uplink among those who gave it credit, in proportion to what is left for each.
- The first half round trip needs no credit. Counts are totals, so a grant may be lost or repeated.
- The gauges, the rehearsal and the slices are the conductor's in both designs. Only the rates differ.

| | Plan | Credits |
| --- | --- | --- |
| `volunteers-16` | 1.11 | 1.11 |
| `mixed-64`, 32 cores | 1.21 | 1.21 |
| half `mixed-64`; credits for 1, 1.5 and 3 round trips | 1.21 | 1.23, 1.26, 1.21 |
| the same, 0.1% loss | 1.31 | 1.35 |
| `fast-16`, 32 cores | 1.24 to 1.36 | 1.30, 1.28 |
| small stage; credits for 1.5 and 3 round trips | 1.14 | 1.15, 1.16 |
| **main stage** | **1.13** | **1.21** |
| `stale-keep`, the round of the fall | 23.6 s | 23.9 s |
| `owner-dies`, round 2 | 46.2 and 46.9 s | **44.2 s** |
| `campus-48` as one flat group, round 1 | **38.4 s** | 108.6 s; round 2 dropped 20 peers |

## What we chose

The plan. We expected credits to lose clearly where every link is full, and to win clearly when a link falls. They did
neither: with the same gauges, the two are mostly level. Two things decide it.

- **A receiver cannot see a shared port.** Sixteen peers behind one port each grant what their own link could take,
  and the port drowns. Somebody must divide it, and that somebody is a plan.
- **Credits have no reason to go slowly.** Fast peers finish at full speed while the round waits 20 s more for a slow
  uplink. We believe that this, and the grants on the slow uplinks, made the main stage slower and less steady (23.6
  to 25.6 s, against 22.9 to 23.0). We did not trace it.

The same haste seems to have won `owner-dies`: the slow peers sent nothing again, so the owner's parts must have been safe. The plan
runs a flow with room at 1.5 times its need, and could buy that safety by running owners' parts faster. It is not tried.
