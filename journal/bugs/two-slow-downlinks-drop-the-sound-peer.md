# Two slow downlinks of three abort steps, and the sound peer is blamed

**Open.** PROMISE

**Found by** a model testing deadlines from outside.

**How it shows.** Three peers average 400 kB under a deadline of 6 s, and two downlinks fall to 0.15 Mbit/s. The third peer was dropped in 9 of 11 steps, and told that its uplink is too slow. Eight steps aborted.

**Cause.** Not traced. By the leader's log, it loses its slices at the deadline, and must then upload into the slow downlinks.

**Test.** Expected to fail: `TestTwoSlowDownlinksOfThreeCostTheSoundPeerNoStep`.
