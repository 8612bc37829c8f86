# A stage aborted for want of an owner that was moving into it

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** A plan moved the only sound owner into a stage that was ahead of its own. That stage's step aborted after 3 s with "no peer can aggregate".

**Cause.** With a seat there it could be no guest. And the step waited for an owner that was moving in only if that had one step left elsewhere.

**Fix.** A step with no owner waits for such a peer until its deadline, however many steps it has left.

**Test.** `TestAStepWaitsForItsOnlyOwnerToFinishItsStepsInAnotherStage`.

**Cost.** The step still aborts if the old stage takes longer than that. To own from afar, a peer would need a seat and a guest's place in one schedule.
