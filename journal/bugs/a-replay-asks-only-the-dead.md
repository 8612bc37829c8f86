# A joiner asked only a step's dead members for its result, and never got in

**Fixed.** HANG

**Found by** the simulator's sweep: `archive` 8154001965.

**How it showed.** Thirteen volunteers of fourteen lost their disks, and the archive's copy of a result rotted. One newcomer never caught up, and every second step waited a whole deadline for it.

**Cause.** Before it loads one replica's word, a joiner [asks for 17 s](a-pause-makes-a-returner-copy.md) for the result that would check it, or until all who are heard have said that they lack it.
But a small result is asked of one holder at a time, the step's members first, and each dead one took 1.5 s. So the living were never asked, even if they had it. Each newer state began the 17 s anew.

**Fix.** Once a fetch has stalled, those who are heard go first, until each has been asked.

**Tests.** `TestAReplayAsksAPeerThatIsHeardBeforeAStepsManyDeadMembers`, and the seed.

**Cost.** A member that is alive but not heard in that stage, as after a move, may now not be asked at all if dead ones stand before it. It was never waited for.

**What stays.** A newer state still begins the wait anew. By the code, a peer that is heard and never answers can so keep a joiner out while states are saved more often than each 17 s. That was not reproduced.
