# One replica's wrong update aborts a pipeline's step

**Open.** MINOR

**Found by** [the storms](../710-the-storms-of-the-new-step.md), where it caused most aborts.

**How it shows.** A trainer applies one result wrongly, and then does microbatches. The step aborts as `tainted`, also in a stage of three whose other two agree. No such gradient counted.

**Cause.** Each request for microbatches has a sketch, but `crew` lets a trainer work once the leader has that sketch, and not once others bear it out. The difference is acted on at the hand-in, when its outputs are in every stage's sums.
Waiting for a second sketch would make each step begin with its stage's second trainer. With overlap, the next step's passes begin before any hand-in shows that state.

**Test.** None.
