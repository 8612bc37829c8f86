# Old results left a small disk no room for a large state

**Fixed.** STUCK

**Found by** a tester of [the fix for small disks](old-results-fill-a-small-disk.md), on real processes.

**How it showed.** There was no fault. Three peers had 70 MiB each, results of 0.8 MB and states of 16 MB. No state was saved from step 45 on, and from step 96 every step aborted.

**Cause.** Old results gave way only for 16 vectors, but a state with frozen weights can be larger than that.

**Fix.** They also give way for two states of the largest size that the peer has whole, while they weigh more than half such a state. [Lighter ones](light-results-leave-no-room-for-a-state.md) give way if one can then fit.

**Tests.** `TestOldResultsLeaveRoomForTheNextState`.

**Cost.** Such a disk keeps fewer results, so a peer that was away may have to fetch the state.

**What failed.** At first they gave way for two states whatever they weighed. Beside a state of 270 MB, tiny results went and freed nothing, and a slow joiner lacked those that followed each state that it fetched.
