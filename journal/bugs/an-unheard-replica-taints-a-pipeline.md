# A diverged replica's microbatches counted in the other stages if no leader heard its sketch

**Fixed.** WRONG

**Found by** the author of [the fix for dead replicas](dead-replica-taints-a-pipeline.md), by reading.

**How it showed.** In a scripted round, with three faults in one step. A replica has wrong weights, and it never hands in. And its sketch is lost: it is cut from the coordinators
just before it sits down to the microbatches but not from its neighbours, or the leader dies just after hearing it. The other stages then applied that step's gradients.

**Cause.** Microbatches go from peer to peer, and waited for nobody's word. To the conductor, such a replica looked like one that had died before it began.

**Fix.** A trainer that has shown a sketch is given no task until its course says that the ledger has that state, or one like it.

**What lost.** To abort the step whenever a seat is out and unjudged would cost one for most deaths between steps.

**Tests.** `TestNoTaskIsDoneOnAStateThatNoConductorHasHeardOf` and `TestAReplicaIsClearedForItsMicrobatchesOnceTheLedgerHasItsState`.

**Cost.** New fields, `Shift.showing` and `Course.cleared`. A step's first task waits for a write to the ledger and up to two ticks, about 0.1 s, and while there is no leader
a trainer that sits down waits for the next. Each peer gets one more order in a step. 400 seeds of `training` made 7,153 commits, where they had made 7,206.
