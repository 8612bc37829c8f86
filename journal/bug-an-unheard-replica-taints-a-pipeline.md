# A diverged replica's microbatches count in the other stages if no leader hears its sketch

**Open.** WRONG

**Found by** the author of [the fix for dead replicas](bug-dead-replica-taints-a-pipeline.md), by reading.

**How it shows.** It takes three faults in one step. A replica has wrong weights, and it never hands in. And its sketch is lost: it is cut from the coordinators
just before it sits down to the microbatches but not from its neighbours, or the leader dies within half a second of hearing it. The other stages then apply that step's gradients.
A trainer that sends no sketch with `pipeline` needs only the first two.

**Cause.** Microbatches go from peer to peer, and do not wait for a verdict. To the conductor, such a replica looks like one that died before it began.

**What was weighed.** To abort the step whenever a seat is out and unjudged would cost one for most deaths between steps. To give a trainer no task until the ledger has its sketch
would close the gap, for a round trip and a write at the start of every step. That was not built.

**Test.** `TestTheMicrobatchesOfAReplicaWhoseSketchNoLeaderHasHeardDoNotCount` is expected to fail.
