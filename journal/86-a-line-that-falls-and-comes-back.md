# A line that falls, and comes back

**Problem.** [The soaks](62-one-planner.md#results) omitted a peer in 10 of 1,162 rounds, and the rough soak in 5 of 283, where it also told
two peers of their drop too late. Nearly all had just had their uplink throttled to 0.1 to 1 Mbit/s. A soak has such a fault in one round
of fourteen, so we made scenarios with one in four rounds of five, on 24 peers, and kept every estimate in the logs. The first of them omitted
somebody in 5 of 45 rounds, with two violations. All figures here are from a machine that was busy with other work, and often overloaded.

## The causes

| Seen | We had assumed | Now |
| --- | --- | --- |
| A line was back for 5 s before its sender tried 1.8 Mbit/s of its 10. | A limit that has been met again and again deserves a gentle trial. | Below what the deadline needs, caution costs a place and a queue costs nothing. The pace names that rate. Up to it, the budget doubles whenever no bytes are overdue. |
| The appeal of such a peer ended while its estimate was rising. | An appeal is a length of time. | It lasts for as long as the probe shows more, and never beyond the peer's due time. |
| A peer fell silent behind its own queue, came back, and was kept out by an estimate of 0.3 Mbit/s. | Only a quarantined link needs a probe. | Whoever is out, and too slow by its estimate, is probed. Quarantined peers take each other's filler. |
| The leader lost a peer's reports for 3 s, while other peers still had its bytes. | That is a cut from the coordinators. | It may be a queue, so the peer gets an appeal too. |
| A helper of weight 0 was dropped, as "its upload did not finish". | Its one frame to each owner always gets through. | If that is overdue, the next schedule names its weight. |
| A peer heard nothing of its drop for 20 s. | A line without orders for 4 s is dead, and a new one is quicker. | Behind a queue of 10 s the old line needs one trip, and a new one four. The line is kept while the coordinator still repeats its packets. |
| All coordinators restarted, and a peer behind a household's queue of 1 s took 5 s to dial them. | Whoever is there reaches a new leader in 3 s. | If others hear it, it is waited for until 8 s, also past the deadline. |
| A stall on Wi-Fi took a sender from 237 Mbit/s to 2.4, and jitter kept it there. | The edge of a stall is never sampled, and a delay at a known limit confirms it. | Only undelivered bytes confirm a limit. Until they do, a fall below a quarter is undone by doubling. |
| That owner's parts waited behind its results, and it was dropped as late. | A punctual member's parts always move. | The results that it sends count as progress too. |
| An owner fell from 200 Mbit/s to 8, lost its slices, and was still late: its sockets held 8 s of results. | Flushing the layout's flows flushes them all. | The flows that have just left the layout are flushed too. |

**One cause was the emulator's.** A link kept its queue as a time, worked out at the throttled rate. When the throttle ended, those seconds passed for a
huge queue at the full rate, and the link dropped everything until they were over. A throttle to 0.1 Mbit/s for 3 s was an outage of 10 s, of which
the judge knew nothing. The backlog now goes at the new rate. We mended this together with the first six rows, so we cannot say how much each gained.

## Results

The runs are in their order, and each used the code as it then was. None had a wrong average, and none but the first a violation.

| Run | Rounds | With an omission |
| --- | --- | --- |
| Throttles in most rounds, rough lines, before | 45 | 5 |
| `lab soak --peers 48 --seed 524`, before | 194 | 3 |
| Throttles in most rounds, five runs, three of them rough | 350 | 2, both described below |
| `lab soak --peers 48 --seed 521` | 301 | 0 |
| `lab soak --rough --peers 32 --seed 7`, 30 minutes | 267 | 2, which gave the last three rows above |
| `lab soak --peers 48 --seed 523` | 247 | 0 |
| `lab soak --rough --peers 32 --seed 8` | 138 | 1, which gave the row on restarts |
| `lab soak --peers 48 --seed 524` | 199 | 0 in the rounds that committed. **Four aborted**, all in four minutes in which we had loaded the machine sevenfold. |
| `lab soak --peers 48 --seed 525`, at `e79cd9f` | 166 | 0 |
| `lab soak --rough --peers 32 --seed 9`, likewise | 131 | **1**, which [98](98-bytes-in-the-way.md) takes up |

`stale-keep` took 25.0 s in the round of the fall, as before. A shortened `household-16` had a median of 1.06, left the households 0.32 and 0.41 of their lines, and took
1.11 to **1.22** after the reroute. `volunteers-16` took 1.07 and **1.10** in rounds 3 and 4. Each is one run on the busy machine, so the last two may or may not be a loss.

**What is left.** In that last soak a downlink fell from 200 Mbit/s to 6.5 while it was taking 110. For 11 s it then took 5, of which a tenth was the result, so its peer handed in
the next step 8 s late and was dropped. We believe that the rest was a probe's filler, which waited in the senders' sockets. Only a change of slices flushes those of a link that has just fallen,
and the fall itself probably should. [It now does](98-bytes-in-the-way.md).

A helper of weight 0 stays eligible on any uplink, as it has no vector to send. At 0.1 Mbit/s it cannot finish its handshakes, since
two dozen of them at once time each other out. That cost one omission in 39 throttles of a helper. We thought of limiting the handshakes under way, but a
paused neighbour would hold a place, and every start would be slower. One more omission, in the third of those scenarios, is only partly explained: the sender stayed at
1 Mbit/s while TCP delivered 14, which is mended, but it then sent nothing for 4 s. We added to the logs, and it did not happen again.

## The simulator did not see these

Its test seeds never reached the early drop, the appeal or the probe. The story `dips` does: uplinks fall below what the deadline needs, and nobody may
be dropped for a dip of 4 s, nor later than one round after a longer one. But **the old code passes it too**, as the simulator has no losses, no timeouts
and no queue in front of the reports. With a deadline of 6 s the old code failed 7 seeds of 100 and the new one 5, but there the story was wrong:
a dip of 4 s leaves such a peer too little time by the judge's own rule. So the story guards the policy, and the tests of `pacing` and `conductor` hold
most of the causes. The kept line has only the soaks.

## Why quarantine is still a rule

We had hoped to make quarantine, returns and blame one question to the forecast. The forecast says whether a link *as estimated* can make it, and that
was answered rightly in every case above. Each time it was the estimate that was stale, or the evidence that had yet to come. What remains of quarantine is one
bit: that this peer has made a round wait, so the next need not. Without it, a false limit would keep a peer out that has never been late.

## A cut is kept until bytes cross it

A cut showed only while bytes waited on it, so the planner could move slices onto one that had gone out of sight, and had a list of its own against that.
Now the estimator keeps the cut until either end has bytes from the other, or is away. The list is deleted.

Our first version kept a healed peer out for 5 s more, for cuts to owners of another group, which it had no reason to dial. So a cut that is only remembered
bars slices, but keeps nobody out, and it is dropped after 10 s without news.
