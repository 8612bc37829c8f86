# One key's claim had others delete their states, or load its own

**Fixed.** LOSS, WRONG, SECURITY

**Found by** a reviewer of [an earlier fix](large-state-needs-two-disks.md).

**How it showed.** In a stage of one or none, any key could claim a newer state. Peers that had moved on then deleted the last true one, and the only peer its results.
Or it called its state agreed, and newcomers preferred that to the lone member's.

**Cause.** In a small stage one copy is enough, and it could be anybody's. A holder was believed that two replicas had agreed.

**Fix.** Only an archive and keys that have had a seat in the stage count as copies, or as two keys. A peer that has moved keeps its last state until two disks have a later one.
A key that has not trained gives no state to recompute from while a member has one.

**Tests.** `TestOneKeysClaimDeletesNothingThatAnotherHas`, `TestAKeyThatHasNotTrainedIsNotBelievedThatTwoReplicasAgreed`.

**Cost.** With no archive, a peer that has left a stage of one keeps a state of it.
