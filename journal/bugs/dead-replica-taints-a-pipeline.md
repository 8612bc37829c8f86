# The other stages applied the microbatches of a diverged replica that died before its hand-in

**Fixed.** WRONG

**Found by** a tester of the averaging and the pipeline, on real processes.

**How it showed.** A replica of the last stage made one wrong update, did 7 of the next step's 24 microbatches, and was killed. The first stage committed their gradients. Without the kill, [the step aborts](diverged-microbatches-count.md).

**Cause.** A sketch came only with the hand-in, which is after the harm.

**Fix.** A trainer sends its sketch with `pipeline` too, and its peer reports it at once. If no hand-in follows and the sketch is not the stage's, the step aborts in every stage, and the key is put on probation.
The round record keeps each distinct sketch for the next leader.

**What lost.** To abort whenever a replica dies unjudged would cost a step for nearly every death. To count these sketches as votes would let the dead leave ties behind.

**Tests.** `TestTheMicrobatchesOfAReplicaThatDiesBeforeItsHandInAreJudgedByItsSketch`, `TestAStepAbortsIfAReplicaWithOtherWeightsDoesMicrobatchesAndHandsNothingIn` and `test_a_stage_shows_its_sketch_before_its_microbatches`.

**Cost.** New fields, `Shift.sketch` and `Membership.workings`. Each report during the microbatches has the sketch, of 1 kB at most, and the ledger gets one more write in a step.
A trainer that sends no sketch with `pipeline` [is now refused](unsketched-microbatches-count.md). A sketch that no leader heard was [another bug](an-unheard-replica-taints-a-pipeline.md).
