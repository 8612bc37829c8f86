# Bytes in the way, and other last omissions

**Problem.** [86](86-a-line-that-falls-and-comes-back.md) left two omissions unmended, and [87](87-a-wrong-guess-should-be-cheap.md) one seed. A soak meets such a case once in
some hundred rounds. So we gave 24 of its peers one kind of fault in nearly every round, and logged what waited in each socket. All runs shared an
overloaded machine, so their times say little.

## The causes

| Seen | We had assumed | Now |
| --- | --- | --- |
| An owner fell from 200 Mbit/s to 7. For 8 s the members went on sending it 2 MB of parts for slices that it had lost. | The flows that have left the layout are flushed. Only those were in which the fallen peer's *own* bytes waited. | So are those that wait for it. |
| A downlink collapsed while it was probed, as we believe of 86's last soak. | Only a change of slices makes bytes unwanted. | Filler is flushed from a link that has fallen below a quarter, unless that is too slow for the deadline, and so for the handshakes. |
| A fallen downlink was probed while its peer waited for a result. | A link with no paced bytes is spare. A fetch has no pace. | A member that may be fetching the last result gets no filler until it hands in. |
| A household's queue of 2 s passed for a fall. Somebody else's slices moved, so this member lost its connections, dialled for 3.5 s, and was late. | A flush is cheap. | A change of slices flushes only a peer that has lost some. |
| The same sender took its line's noise for minus five days. | No queue is shorter than the base. Once one was, the noise fed on itself. | It cannot fall below zero. |
| An uplink dipped to 0.1 Mbit/s, 3 s before a round. It was back 1.2 s into the round, which ended without it. | Stuck reports need an appeal only in a round. | They have one before it too, if the last step counted the peer. It holds through the silence that the flush itself causes. |
| One connection limped with a member's last 130 kB. It passed for an uplink of 0.3 Mbit/s, and the member was dropped with 23 kB to go. | The present estimate says whether a member is punctual. | One that was punctual in this step keeps its place while its parts move and will be in within 2 s. A retry would take as long. |
| A helper handed in a weight of 0 after 9 s of 10, and "its upload did not finish". | There is always time for a schedule to name its weight. | It is given that time. |

The second and third rows are reasoned from the logs. We did not reproduce 86's omission itself, only rounds that were long for these causes.

**A wrong guess.** At first any collapse flushed whatever was overdue. The fourth row showed what that would cost behind a deep queue, so now there must have been filler.

## Results

Each run used the code as it then was. None broke a promise or aborted a round.

| Run, on rough lines unless it says plain | Rounds | With an omission |
| --- | --- | --- |
| Two falls to 5 to 8 Mbit/s in each round: before, after the first mend, and at the end | 3 x 45 | 0. The median wait went from 10.1 s to 8.5, and stayed there. |
| Two dips below 1 Mbit/s in each round, four runs, one plain | 175 | 1, the fourth row |
| A household in each round, two runs | 90 | 0 |
| Mixed faults, four runs, one plain | 230 | 2, the sixth and seventh rows |
| The same at `82e9a4e`, two runs | 100 | 0 |
| `lab soak --rough --peers 32`, seeds 101 to 106, 9 or 10 minutes each | 496 | 0, though the first was the old code |
| `lab soak --peers 48 --seed 107`, 9 minutes, at `82e9a4e` | 116 | 0 |
| A helper throttled in each round, 17 times to 0.1 Mbit/s, plain: before, midway, and at `82e9a4e` | 3 x 40 | **4, 6 and 7** |
| Another seed of that, with 25 such throttles: before, and at `82e9a4e` | 2 x 40 | **6 and 5** |

`stale-keep` took 24.5 s in the round of the fall, against 25.0 in 86. `stale-drop` took 2.22 floors there, against about 2.06 on an idle machine in 58. Each is one run.

## What is left

**A helper at 0.1 Mbit/s is still omitted**, in about one such throttle of five, and no less often than before. That line carries 12.5 kB a second. Its reports take over 4 of those among 32 peers,
one repeated packet of the lab's 9,000 bytes takes 0.7 s, and dialling 23 neighbours again takes about 50 kB. So no order of the handshakes would be quick enough. The helper would have
to report and ping less, and dial only its owners. That touches the failure detector, and we did not try it. We reckon that two to four soaks in a hundred meet this.

**The rough story misses its bar.** It passed all 1,000 seeds from 9,100,000 before these changes, and 997 of those from 9,300,000 after them. Seeds 9300355, 9300368 and 9300589
have a round of 2.0 to 2.2 floors, and fail in just the same way before the changes. All three have a household on a wandering line. Seed 8700478 passes now, but only because other work has retold it.
The mend that 87 suggests, to count any spell at the queue's lowest level, makes one of the three pass. We left it out, as it would not meet the bar either, and we had not measured what it costs a household.

**One limping flow can still pass for its sender's uplink**, if it is the last. The seventh row only makes that cheap.

**Both whole rough soaks failed**, as `lab soak --rough --peers 32 --minutes 30` at `f97342b`. Neither broke a promise. They shared their machine with each other and with the simulator,
and 27% of their packets were late. But each failure followed a throttle, so we do not put it down to the load. Neither is traced or mended.

| Seed | Rounds | What happened |
| --- | --- | --- |
| 9 | 244 | **Round 74 aborted.** An owner's uplink fell to 0.9 Mbit/s for 14 s. Its upload was waited for until 17.6 s, with a deadline of 10, and the retry then met the hard end. The seventh row's rule is a suspect. |
| 7 | 250 | **Round 205 omitted a peer.** Its uplink had fallen to 0.2 Mbit/s before the round, and was back about half a second before its end. |

Five plain soaks of the same build [were clean](62-one-planner.md#the-latest-results).
