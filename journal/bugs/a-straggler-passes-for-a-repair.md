# A straggler can get the time of a repair

**Open.** PROMISE

**Found by** the simulator, once [its judge asked who is waited for](../381-who-is-waited-for.md).

**How it shows.** A member's uplink carries 50 to 100% of what the deadline needs, and its round has another fault too. It is still a member 2.5 s past the deadline, and may be until the last call. The average is right.

**What is fixed.** Its margin was refilled in three ways. New flows began from a guess of what was missing, and the first report's correction counted as arrivals.
It was acquitted with a slow owner, though it owed sound ones too. And a sound owner lost its slices for it, which acquitted it as well.

A margin also grew while a wrong forecast said that an owner held the member up, and began afresh when an owner failed.
So 2 s past the deadline, a member is now dropped whatever its margin, if it has delivered less than one vector and owes an owner that has proved sound. Parts that went in vain count as delivered.
The extra 2 s for a member that was wrongly presumed gone are deleted, as its margin covers that.

| 200 seeds of `straggle`, about 1,200 rounds | Seeds that wait for a straggler | Aborts | Dropped as slow, with a sound uplink |
| --- | --- | --- | --- |
| Before | 5 | 24 | 77 |
| No forecast counts against an owner with witnesses | 4 | 25 | 76 |
| The vector is due at the deadline, at any fit owner | 0 | 42 | 123 |
| It is due 2 s later | 0 | 36 | 101 |
| **And only at an owner that has proved sound** | 0 | 24 | 78 |

The third and fourth rows undercounted: after slices had moved, they forgot some of what had arrived before. With that count, the last had 30 aborts and 95 drops.

**Cost.** One more drop in the last column. Of eight such drops that were traced before the change, most were of peers that got the last result late.
The vector cannot replace the margin: a member that stands still after one vector would have until the last call.

**What is left.** 1 of 400 seeds (221), and `disks` 600182, in which no disk can be read, and which was not traced.
In 221, an owner whose link has fallen loses its slices after the deadline. Only then does it owe its own parts of them, so it has not delivered one vector. To drop it would be wrong if only its downlink is slow, and its uplink has not been tried since.
A new leader has missed what went in vain, so it goes by margins alone. In `custody` 706002364 one waited 4 s for a member that had restarted.

**Tests.** `TestNoStragglerIsWaitedForAmidRepairs`, `TestAStragglerGainsNoTimeByAWrongForecastOrAFailedOwner`, `TestANewLeaderTakesNoRetryForAStraggler`. `TestNoStragglerIsWaitedForInAnySeed` is expected to fail.
