# An owner whose downlink fell to a trickle was dropped for its upload

**Fixed.** PROMISE

**Found by** a tester of the fixes to rounds, on real processes.

**How it showed.** An owner's downlink fell to 0.4 Mbit/s, and its uplink kept 20 to 100. In about 4 such rounds of 10 it was dropped at the deadline of 6 s, as "its upload did not finish".

**Cause.** Its slices move after about 2 s, so it must upload what it had owned. The pace filled its downlink with results at once, so the queue there never drained.
The handshakes of its new connections and the acknowledgements of its parts waited in that queue.

**Fix.** A member that has lost all its slices, and whose downlink has fallen below what the deadline needs, is sent next to nothing until its parts have arrived, or for 5 s.

**Rerun.** The tester's script dropped it in 8 of 18 rounds before, and in 0 of 20 after.

**What failed.** Giving it 2 s beyond the deadline if its uplink has not fallen. It was then dropped in 1 of 14 rounds, but 4 took 7.4 to 8.5 s, and two tests of stragglers failed.

**Test.** `TestAnOwnerWhoseDownlinkAloneFallsKeepsItsPlace`. The marked test of that name demanded that a member count whose parts came after the deadline, whatever the conductor did, which the promise on stragglers forbids.
Now its parts arrive once its downlink has been nearly empty for 2 s. It must count, and the round must also end within the deadline.

**Cost.** Its download begins up to 5 s later. If its queue is so long that its new schedule comes too late, it is still [left out](sound-peers-are-dropped.md).
