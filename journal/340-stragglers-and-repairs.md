# Stragglers and repairs

**Problem.** The short soak on rough lines [omitted a sound peer now and then](bugs/a-household-makes-a-sound-member-late.md). In its fourth round the largest owner is cut off, and its slices move after 3.2 to 4.7 s, sometimes again after 7.
The round takes 6.4 to 10.6 s of its 10. So the member behind a household's upload depends on the time that it is given for others' faults. Five cases took that away, two of them on an estimate of its link.

**The rule.** A member has until the last call if others have made work for it, and its *margin* is not negative. Otherwise it is due at the deadline.
Each part that arrives adds its share of the time from the hand-in to the deadline. Time in which the member was free to send is taken off. The margin outlasts layouts, and is at most 4.5 s.

| Tried | Result |
| --- | --- |
| The last call for whoever has delivered one vector, or has a margin of at most 2 s | 4 of 90 `attrition` seeds drop a sound member. A new layout's first report looked like chunks that went back. And a member that stops after one vector is waited for until the last call. |
| The margin alone, counting only arrivals | Those four pass. But results earned a fallen owner time, and four of the conductor's tests failed. |
| **Results earn nothing, and a repair for a member's own fall buys it no time** | 2,590 of 2,590 seeds of `averaging`, `attrition`, `rough`, `dips` and `guests` pass, as on the release. In storms 5 of 723 drops were avoidable, against 5 of 712. |

Two tests changed. One had first to see that a slow member is given time, which it no longer is. The other's script never handed out a result, which went unseen while somebody was dropped.

**The sender.** A spurt's first sample was [set aside](262-behind-a-household.md) if the next delivered three times as much. Behind half a second of queue there are two such samples, so now all are.

| | Soaks | With a budget below the deadline's 1.6 Mbit/s | Lowest | Omitted |
| --- | --- | --- | --- | --- |
| The release | 60 | 8 | 0.3 | 0 |
| Now | 30 | 0 | 1.7 | 0 |

The runs were not in turn, and the machine's load was 9 to 76.

**Wrong guesses.** Deadlines of 8 and 6 s, and a later cut, were to make the omission common. In 39 runs they never dropped that member. At 6 s, four dropped one whose line of 10 Mbit/s had wandered down.

**Left.** `isPunctual` and `trickles` still say whether an owner or its sender is to blame. Downloads, and the waits for archives and joiners, have their own clocks.
