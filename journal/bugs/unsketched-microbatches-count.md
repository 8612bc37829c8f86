# The microbatches of a trainer that showed no sketch counted, though it died before its hand-in

**Fixed.** WRONG

**Found by** the author of [the fix for dead replicas](dead-replica-taints-a-pipeline.md), as that fix's limit.

**How it showed.** A trainer sent its sketch with `average`, but not with `pipeline`. If its weights were wrong and it died amid a step, the other stages applied the gradients of its microbatches.

**Cause.** The sketch with `pipeline` was optional, also in a stage that refuses a hand-in without one.

**Fix.** Once two replicas of a stage have agreed on a sketch, its peers refuse a `pipeline` without one, as `bad_request`.
Before that, a step in which others have shown sketches aborts if such a trainer had microbatches and is out, and its key is put on probation.

**What lost.** To abort, and never refuse. A peer that dies within a report of its first microbatch, or with the leader, is not known to have had one. That is left only until two replicas have agreed.

**Tests.** `TestATrainerThatShowsNoSketchGetsNoMicrobatchesOnceItsStageHasOne` and `TestAStepAbortsIfAReplicaDiesWithMicrobatchesAndHasShownNoSketch`.

**Cost.** A new field, `Course.sketched`. A trainer of your own that sends sketches with `average` alone gets an error in its second step, and must be changed. The lab's and the audit's trainers were such.
