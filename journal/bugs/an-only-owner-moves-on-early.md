# A stage has no owner once the run's only one has been moved far ahead

**Fixed.** MINOR

**Found by** the check of the promises, in a storm without microbatches in which all other peers were behind NAT.

**How it shows.** The old stage aborts every step up to the plan's first, once 34 in a row, as no peer can aggregate. Those steps' data is lost, and no weights are.

**Cause.** A peer that is moved from far behind comes early, and keeps its seat in the old stage until the plan begins there. One with a seat in a stage cannot be its guest.

**What is fixed.** The planner sends any other peer to a stage that is ahead before it sends the run's only owner, which then stays and is that stage's guest. That is the case that was seen.

**The rest (K82).** The mover could become the only owner after the plan was made. To keep it back was not enough, as its new stage then had no owner. So the next plan now takes that move back.
If it has gone already, a plan without its old seat begins sooner in the old stage, whose guest it can then be. Only a stage with nobody at work calls a mover early.

**Tests.** `TestAnEmptyStageThatIsFarAheadIsNotSentTheRunsOnlyOwner`, `TestAStageStillHasAnOwnerWhenTheOnlyOneIsMovedFarAhead`, `TestAMoveOfTheOnlyOwnerFromFarBehindIsTakenBack`, `TestAStageStillHasAnOwnerWhenItsLastDiesAfterAnotherWasCalledAhead`.

**Cost.** The only owner is not moved to a stage that is ahead for speed, or for a second site.
That plan comes when the dead owner loses its seat, so steps can abort for 30 s.
