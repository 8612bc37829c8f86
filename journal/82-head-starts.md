# The planner in the lab: few owners, and head starts

## The problem

[The planner](62-one-planner.md) was written in the simulator, and passed it. On its first day in the lab, together with
[the new estimator](58-one-estimator.md), `attrition-80` had a median of 1.45 x floor, where `b454166` had 1.13 and 1.29 on the
same machines and seeds. Yet each wait was within 3% of its forecast. So the forecast was faithful to something false.

One line a second from the leader showed what: the forecast, the link that bounds it, and the five largest shares.

## Three false beliefs

**A stalled flow has a thin path.** A run found 47 thin paths, and has none. Nearly all began at a full uplink of 10 or 20 Mbit/s,
whose flows of four packets a second recover from a loss only by timeouts. One such path bars an owner from its whole group.
The planner then shrank that flow, which kept the limit true. A path must now be slow for a megabyte, and not only for 2 s.

**A sender that gets its bytes through is not too fast.** Those uplinks delivered 9.5 Mbit/s, and lost 2 to 5 more. What TCP sent
again was not charged to the pacer, and kept the buffer full. [Journal 59](59-steering-an-uplink.md) has the rest.

**Bytes that do not arrive mean a slow line.** When the owner of most of a sender's bytes died, the sender took that for its own
line, and fell to 0.1 Mbit/s. It was dropped as too slow, the one omission of these runs. With 60 owners this never showed.

## How many owners?

The planner dealt to everybody who could shorten anything, which was often 60 peers. The simulator's attrition story is too
small to choose by, and the lab gives eight rounds in nine minutes. So we had the simulator play `attrition-80` itself: its 80 links
and 13% churn, with a slow peer killed at 39 s and a strong one at 46 s of every second round. That was a patch for this trial,
and is not kept. Each row is 480 rounds on the same 96 seeds, as wait / floor.

| | Mean | Rounds above 1.65 | Worst |
| --- | --- | --- | --- |
| The strongest 4, 8, 16... while that pays, at 0.3% of the round for each owner | 1.30 | 21 | 2.90 |
| At 0.1%, with even shares among those that are fast enough | 1.29 | 17, and an abort | 2.75 |
| And the risk leaves less room for copies, as retries use it | 1.28 | 15 | 2.53 |
| That, with at least 16 owners | 1.31 | 12 | 2.09 |
| That, with at least 32 (320 rounds) | 1.34 | 7 | 1.97 |
| The third row, and any member stands in for overloaded owners | 1.29 | 18 | 2.67 |
| The same with at least 16 owners | 1.31 | 13 | 2.26 |
| **The third row, and head starts in every long download (kept)** | **1.27** | **4** | **1.90** |

Differences of three or four bad rounds are noise. The number of owners trades the mean against the tail, and neither end is good.

## Head starts

The worst rounds had one story. An owner dies, and its heir has the only copy of some dead members' parts. Eight seconds into the
second download the heir dies too. Every member has three quarters of its slices by then, but all have the *same* three quarters.
So the dead are dropped, everybody sends again, and more die meanwhile.

The false assumption was that downloads should end together. That is best for the last of them, and keeps the round in danger
until then. Now, once the parts are in, the four members with the roomiest uplinks get the whole result first. That takes a second or
two, and costs nothing: the slowest downlinks keep their rates, and the rest have time to spare. After it no death changes a byte.
If the owners are the bottleneck, more members follow, and stand in for them over the connections that a group has anyway.

## Back in the lab

**Too few owners cost the slow uplinks.** With two, a calm round of `seven-deaths` took 48.2 s, and with eight 45.5. A sender with few flows
has nothing to fill its line with while one of them stalls, and the forecast knows nothing of that. So the search begins with eight.
In the simulator that changed little: a mean of 1.27, 5 bad rounds of 480, and a worst of 2.14. The two runs also differ by the next change.

**The leader held slow uplinks to the slowest estimate.** An uplink that was a little ahead got only 85% of its rate, as links that many send into do.
So each dip in one estimate slowed all the others, which could never make that up. Its sender keeps its queue short anyway, so it now gets all.
In one stage of the main job, uplinks of 10 Mbit/s then delivered 9.53 where they had delivered 9.40. [Journal 62](62-one-planner.md#results) has the results.

## Wrong guesses

- **That the heirs' uplinks were the tail.** Five of the six bad rounds that we read had a second download of over 20 s, so stand-ins
  were built for that, and gained nothing. The length of that download mattered less than that nobody finished it early.
- **That the risk would choose small shares by itself.** It is an expectation, and a large share is bad only after two deaths.
  For the same reason it does not see the 99th percentile of the main job, where a second result is rare. So the search for owners
  also goes on while it shortens a second result by a twentieth.
- **That short stalls would foretell long ones.** Sparing a peer the presumption of death after a stall of 0.6 s mended none of two failures in 300 rough seeds.
- **A price of 0.3% for each owner.** It was fitted to runs in which the flows to many owners were failing for the reasons above.

## Left alone

A gigabit peer that is measured only in mid-round becomes nobody's mirror until the next. So a stage that is down to one such
peer gives it 45% of the vector, and its death makes slow members send for 20 s. The forecast does not know of stand-ins, and is too gloomy when they help.
