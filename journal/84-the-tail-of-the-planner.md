# The planner's last failures, and two ideas that did not pay

[Journal 62](62-one-planner.md#results) ended with a handful of simulator seeds that failed, and with a tail under heavy churn.
We traced each, and swept 100,000 fresh `averaging` seeds and 1,500 fresh `attrition` ones for more.

## False assumptions

| Seed | We had assumed | Now |
| --- | --- | --- |
| `averaging` 49239 | A pause of the leader is taken off every round's clock. But a round that it had yet to take over had no clock, and was later dated from the leader's birth. | A pause puts off the leader's birth too. |
| `ring` 6000095 | A hand-in that a successor finds is older than the successor. This one was younger, so the deadline came early. | The round is dated from the hand-in. |
| `averaging` 52629 | A member's parts move if their number changes. One chunk owed to a stuck owner became one owed to its heir, and so seemed to stand still. | What a member owes under a new layout is news. |
| `attrition` 60489 | Repair can wait for the verdict as long as a second result would end before the uploads. But after an owner's death those uploads *are* the repair, and the uplinks idled for 1.9 s. | To wait is free only while the uplinks have parts for other owners. |
| `attrition-80 --churn 39`, in the lab | A sender's count of its unsent parts is kept up. A dead one's stood for ever, so the forecast took it for lost and priced a second result for the rest of the round. | For a sender that is gone, the receiver's word counts. |

The last was not seen in the simulator, whose senders have no buffers. It showed in the lab as a forecast that stayed 14 s ahead
while the last bytes arrived: 94.8 s for a round that took 81.4.

## Twice the judge was wrong

- In `attrition` 50015, 8 of 14 peers die, with 99% of the weight. One rule demanded a commit, and [another](44-safe-defaults.md) forbade it.
  The abort now passes if the second rule calls for it, and no survivor was dropped.
- In `averaging` 102804 and 171686 a stage's only peer is away for over 30 s, so a plan seats nobody there. The judge found
  "enough sound peers" among none. Such an abort now passes only if faults had struck all of the stage's last peers.

## Small mirrors: built, and removed

Mirrors are dealt the vector in 24 portions. With 28 modest owners, each owner then has one heir, whose work would double. So the
planner rightly finds mirrors useless, and every owner's death costs a second result. With 384 portions the forecast's expected
cost fell by 1 to 4 s in such stages. Commit `efa2a1a` took them whenever they gained half a second.

We played `attrition-80` in the simulator with half its peers, few strong owners, and a death every 4.7 s: 600 rounds each.

| Portions | Mean | Median | p90 | p97 | Rounds that did not commit | Peers omitted |
| --- | --- | --- | --- | --- | --- | --- |
| 24 (kept) | 1.627 | 1.55 | 2.12 | 2.44 | 13 | 17 |
| 24 or 384 | 1.618 | 1.58 | 2.07 | 2.30 | 9 | 34 |

A round's ratio strays by 0.4, so these are alike. In the lab, at three times the churn, schedules grew from 190 slices to 770,
and one round of 16 aborted (seed 212). The forecast flatters mirrors: it prices the worst single death, but in such a round each
repair is long enough for the next death, and the copies for the next heirs are never complete.

In that aborted round the planner also moved most of the vector late, to gain 2 s, by counting on results to stand in for parts. The next
death voided those results, and 20 s of uploads followed. We added that to the risk. It changed no decision in 120 seeds, as
the second result that the risk already has is longer. What is missing is that **repairs compound**, and we have not modelled it.

## Lines that wander: nothing gained

The worst of the [random swarms](58-one-estimator.md#forty-random-swarms) have owners whose lines wander. In swarm 33 the planner moved
slices seven times in a round, each time away from a line that had dipped. That looked like thrashing. We drew 40 such swarms in the
simulator, and timed six rounds of each against the floor of their usual speeds.

| The planner | Mean | p90 | p99 |
| --- | --- | --- | --- |
| as it is | **1.331** | 1.70 | 2.01 |
| never moves a slice for speed | 1.436 | 1.97 | 2.87 |
| moves for a third of the gain | 1.366 | 1.77 | 2.20 |
| takes a wandering line to be at its mean | 1.337 | 1.66 | 1.97 |
| takes it to be slower, by its spread | 1.350 | 1.70 | 2.10 |
| lets every flow run as fast as its links | 1.338 | 1.73 | 2.17 |

So the moves earn their keep. The logs show where the time goes: no result can leave before the slowest part of its chunk has come.
A round therefore pays first for whichever uplink dips early, and then for whichever downlink dips late. The floor takes each line alone.
