# A peer that lacks a lost result fetches a lone replica's states, and loads none

**Open.** PROMISE

**Found by** the simulator's sweep: `ties` 8160026852.

**How it shows.** Both disks of a stage of two fail at the result of step 1, which only one replica has applied. That one trains on alone.
The other fetches each of its states, from step 2 to step 71, keeps them, and loads none. It is still left out when the story ends, 90 s after the last fault. Some steps wait for it until their deadline.

**Cause**, not fully traced. A peer [waits for the missing result](bug-two-pauses-make-a-returner-copy.md) before it loads one replica's word, and by the code each fetch of a state sets `replay.hopeful` again.
With a new state every second or two, that wait may never run out.

**What failed.** Without that wait the seed passes, but the wait is what keeps a returner from a paused replica's wrong state. To keep newer states from renewing it has not been tried.

**Test.** `TestAPeerThatLacksALostResultGetsBackInWhileALoneReplicaTrainsOn`, marked as expected to fail.
