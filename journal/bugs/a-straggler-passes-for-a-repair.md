# A straggler can get the time of a repair

**Open.** PROMISE

**Found by** the simulator, once [its judge asked who is waited for](../381-who-is-waited-for.md).

**How it shows.** A member's uplink carries 50 to 100% of what the deadline needs, and its round has another fault too. It is still a member 2.5 s past the deadline, and may be until the last call. The average is right.

**What is fixed.** Its margin was refilled in three ways. New flows began from a guess of what was missing, and the first report's correction counted as arrivals.
It was acquitted with a slow owner, though it owed sound ones too. And a sound owner lost its slices for it, which acquitted it as well.

**What is left,** in 3 seeds of 100.
- The forecast wrongly says for some seconds that an owner holds it up, and its margin grows meanwhile (seed 9). To let held arrivals earn nothing was not tried: a sound member would then have no slack for its next report.
- An owner does fail, and its senders start afresh, a slow one among them (16 and 47).

In `custody` 706002364, a member that restarted in its round is still waited for 4 s after a change of leader. That was not traced.

**Tests.** `TestNoStragglerIsWaitedForAmidRepairs`. `TestAStragglerGainsNoTimeByAWrongForecast` is expected to fail.
