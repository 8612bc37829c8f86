# One replica's wrong update aborts a pipeline's step

**Open** in a stage of two, and otherwise fixed. MINOR

**Found by** [the storms](../710-the-storms-of-the-new-step.md), where it caused most aborts.

**How it shows.** A trainer applies one result wrongly, and then does microbatches. The step aborts as `tainted`, also in a stage of three whose other two agree. No such gradient counted.

**Cause.** Each request for microbatches has a sketch, but `crew` lets a trainer work once the leader has that sketch, and not once others bear it out. The difference is acted on at the hand-in, when its outputs are in every stage's sums.
Waiting for a second sketch would make each step begin with its stage's second trainer. With overlap, the next step's passes begin before any hand-in shows that state.

**Fixed where the stage has a third voice** ([750](../750-one-fault-no-abort.md#a-wrong-update)): a third replica, or an archive that runs the script. A trainer then begins only once another bears it out.
Two that differ are still a tie, which aborts a step, as only a receipt can have both replay. So does a wrong replica that has worked because all others came too late. [What a cure would take](../908-a-stage-of-two.md#a-wrong-update).

**Test.** `TestAWrongUpdateCostsNoStepAndItsReplicaIsNamed`, and the slips of `churn`. The tie has `TestAReplicaWithoutMicrobatchesVotesByItsRequest`.
