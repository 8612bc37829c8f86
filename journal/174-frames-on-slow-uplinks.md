# Frames on slow uplinks

**Problem.** `commonweal-640-tenth` took 1.30 times its floor, and a peer at 1 Mbit/s sent 5.8 MB for 5. We took that for reports and headers.
They are the smaller half. In a stage of 80, those uplinks were **idle for 14% of the round**, and their connections sent a quarter of their bytes or more again.

| What one such peer sent | Of its line, or of the vector | The least |
| --- | --- | --- |
| IP and TCP headers, by arithmetic | 3.8% | 3.6% |
| Frame heads and TLS, likewise | 0.5% | 0.2% |
| Acknowledgements: 0.86 for each packet, as every frame follows a pause | 3.1% | 1.8% |
| Acknowledgements of filler, while its downlink was probed | 8% | 0 |
| Reports, of 540 bytes | 2.1% | |
| Pings, echoes and reminders | 1.8% | |

Those are from 15 s of its packets. The idleness has one cause: a frame has 12 packets, and the router's buffer holds four.
And the budget could not fall below eight frames a second, which is more than the line carries.

## What was tried

First with 13 peers and 2.5 MB, on a machine that was 72 to 97% busy, and with the budget fixed by hand, to leave the steering out. Each run had two rounds.

| | Wait / floor |
| --- | --- |
| As it was | 1.32, 1.33 |
| Each frame in its turn, a packet at a time, at 0.9 to 1.0 Mbit/s | 1.38 to 1.47 |
| The same at 1.15 | 1.30 to 1.36 |
| Several frames at once, whose lanes take turns, at 0.9 to 1.0 | 1.25 to 1.35 |

We had expected the second row to do it. But a frame that leaves at the line's rate needs a window of the whole frame. What TCP holds back
comes out a round trip later, on top of the next frames, and the losses keep the windows small. To restart the congestion control four times a second changed nothing.

Then with the steering, on every 27th peer of the scenario (23), 2.5 MB and no churn. A machine of 32 cores ran `6bd6e28e` and `78d64e6b` in turn, three times each.
These are all the first and second rounds. Two labs of the former ran side by side, and eight of the latter, which kept it 69 to 87% busy.

| | Median | Range |
| --- | --- | --- |
| `6bd6e28e` | 1.35 | 1.33 to 1.38 |
| Only: no probe of a downlink whose uplink has no room for the acknowledgements | 1.31 | 1.30 to 1.35 |
| That, and every second packet acknowledged | 1.34 | 1.30 to 1.44 |
| The drip and those acknowledgements, with the probes as they were | 1.29 | 1.23 to 1.37 |
| All three, with frames for 0.3 s in hand | 1.24 | 1.19 to 1.33 |
| **With 0.5 s** (kept) | 1.23 | 1.18 to 1.30 |
| With 0.3 s, and a queue 1.5 packets longer | 1.23 | 1.20 to 1.32 |
| With 0.3 s, and a least budget of 76 packets a second, not 40 | 1.25 | 1.19 to 1.39 |
| With 0.3 s, and the old least budget | 1.29 | 1.22 to 1.44 |

The final code ran once beside the old, on a busy machine, while a fifth of the peers, the largest owner and the leader died in turn. Its five rounds took
1.17, 1.43, 1.33, 1.18 and 1.18, against 1.36, 1.64, 1.37, 1.36 and 1.27.

## What it costs, and what is left

- A lab took 20% more of the host's processor time, as a mean over the eight. We did not find out how much of that is the drip, and how much the fuller machine.
- A letter or a microbatch's frame may wait a second for the frame that is dripping on its lane.
- Microbatches' frames still leave at once, and overflow such a buffer as before.
- The slow uplinks are still idle for 12% of these short rounds, and send 5.5 MB for 5. Reports and pings are as they were.
- The simulator has no packets, so it does not drip. The whole scenario has not been run.
