# A stage has no owner once the run's only one has been moved far ahead

**Open.** MINOR

**Found by** the check of the promises, in a storm without microbatches in which all other peers were behind NAT.

**How it shows.** The old stage aborts every step up to the plan's first, once 34 in a row, as no peer can aggregate. Those steps' data is lost, and no weights are.

**Cause.** A peer that is moved from far behind comes early, and keeps its seat in the old stage until the plan begins there. One with a seat in a stage cannot be its guest.

**What is fixed.** The planner sends any other peer to a stage that is ahead before it sends the run's only owner, which then stays and is that stage's guest. That is the case that was seen.

**What is left.** The mover becomes the only owner after the plan is made, or nobody else can go. Keeping it back was tried, and passes the marked test. But its new stage then has no owner instead, and gives up a step at each deadline.
It would have to own as a guest in a stage that seats it. Schedules, takeovers and the choice of keepers all take a seat for a peer that follows the stage, and that was not changed.

**Tests.** `TestAnEmptyStageThatIsFarAheadIsNotSentTheRunsOnlyOwner`. `TestAStageStillHasAnOwnerWhenTheOnlyOneIsMovedFarAhead` is expected to fail.

**Cost.** The only owner is not moved to a stage that is ahead for speed, or for a second site.
