# An edition can begin later than was printed

**Fixed.** MINOR

**Found by** the audit's `published-overlap`.

**How it shows.** `publish` printed step 49. One of a stage's three replicas was paused, and another's saves broke off, so steps 50 and 51 committed under the old edition.
Their receipts say so, and every stage changes at the same step. The same can follow `set --recipe-from` and `set --edition`.

**Cause.** The command prints the step at which the run halts. A halt that waits in vain for its checkpoint is lifted for another step, or the run would stand still for good.

**Fix.** The halt is never lifted: [an edition begins at its halt](../360-an-edition-begins-at-its-halt.md). The simulator's new rule then found a second cause. A plan that was made while the last step was open could begin beyond the halt, and the halted step then ran under the old edition. It now has the new one.

**Tests.** `TestAnEditionBeginsOnASettledCheckpointOrWaits`, `TestAHaltedStepIsOfTheNewEditionThoughThePlanThatResumesBeginsLater`, `TestAHaltThatIsHeldUpIsAStall`, and the simulator's `watchHalt`.

**Cost.** Replicas that disagree hold the halt until the organiser acts. `status` names them.
