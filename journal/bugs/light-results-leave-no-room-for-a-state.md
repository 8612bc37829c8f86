# Light results kept the room that a state just lacked

**Fixed.** STUCK

**Found by** a tester of [the fix for large states on small disks](old-results-leave-no-room-for-a-state.md), on real processes.

**How it showed.** There was no fault. Three peers had 52 MiB each, results of 0.2 MB and states of 16 MB. Saves stopped for good, and later every step aborted.

**Cause.** Old results that weighed under half a state were taken to be too light to make room for one. But little may be lacking.

**Fix.** They also give way while the disk has no room for a state and a round, if a state would fit without them.

**Tests.** `TestOldResultsLeaveRoomForTheNextState`. On the same real disks saves then went on through 426 steps with no abort, though one in twenty was still refused for room.

**Cost.** On a disk that only just has room for a state, a slow joiner may lack the results that follow the one that it fetches, and fetch another.
