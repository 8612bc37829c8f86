# A step that a changed replica had spoilt was said to have only weights of 0

**Fixed.** TEST

**Found by** a failure of `test_a_step_aborts_if_a_replicas_weights_change_amid_its_microbatches` on a busy machine.

**How it showed.** The step aborted, as it should. But its receipt said that every weight was 0, and did not name the replica.

**Cause.** That replica threw its microbatches away, and the other had none. The lack of any weight was looked at first.

**Fix.** If a replica has spoilt the step, the receipt says so then too. The same steps abort.

**Test.** `TestAWrongReplicaThatDidAllTheMicrobatchesIsNamed`.

**Cost.** None.
