# An owner whose downlink falls to a trickle can be dropped for its upload

**Open.** PROMISE

**Found by** a tester of the fixes to rounds, on real processes.

**How it shows.** An owner's downlink fell to 0.4 Mbit/s, and its uplink kept 20 to 100. In 3 of 12 and 4 of 14 such rounds it was dropped at the deadline, as "its upload did not finish". At 0.55 Mbit/s it never was. The average is right for its receipt.

**Cause,** not proven. Its slices move after 2 s, so it must upload what it had owned. The new schedule, and the acknowledgements, probably wait on its downlink. A member gets no time for a repair that its own fall has caused.

**What failed.** Giving it 2 s beyond the deadline if its uplink has not fallen. It was then dropped in 1 of 14 rounds, but 4 took 7.4 to 8.5 s of 6, and two tests of stragglers failed.
The estimator cannot be sure which direction has fallen, so that time goes to [trickling uplinks](bug-trickling-uplink-holds-a-round.md) too.

**Test.** `TestAnOwnerWhoseDownlinkAloneFallsKeepsItsPlace` is expected to fail.
