# A stage has no owner once the run's only one has been moved far ahead

**Open.** MINOR

**Found by** the check of the promises, in a storm without microbatches in which all other peers were behind NAT.

**How it shows.** The old stage aborts every step up to the plan's first, once 34 in a row, as no peer can aggregate. Those steps' data is lost, and no weights are.

**Cause.** A peer that is moved from far behind comes early, and keeps its seat in the old stage until the plan begins there. One with a seat in a stage cannot be its guest.

**Not tried.** To keep the peer back would leave its new stage without an owner instead. It would have to own as a guest in a stage that seats it.

**Test.** `TestAStageStillHasAnOwnerWhenTheOnlyOneIsMovedFarAhead` is expected to fail.
