# The other stages applied the microbatches of a diverged replica whose peer restarted amid them

**Fixed.** WRONG

**Found by** a tester of [the fix for dead replicas](dead-replica-taints-a-pipeline.md), on real processes.

**How it showed.** A replica with wrong weights did 3 or 4 microbatches. Its peer was killed, and was back before the step was decided. It was refused as diverged, but the step committed.

**Cause.** Its hand-in had weight 0, and its peer's count of microbatches had gone with its last life. So it seemed to have done none.

**Fix.** That count is believed only in the life in which this leader heard the replica sit down.

**Test.** `TestAWrongReplicaWhosePeerRestartsAmidItsMicrobatchesSpoilsTheStep`.

**Cost.** After a restart or a change of leader, a diverged replica aborts the step even if it had been given no microbatch.
