# An interim seat could differ from what the ledger said

**Fixed.** WRONG

**How it showed.** A newcomer that had counted in a lagging stage asked for that step from another stage, as it would after a move, and was shown the other stage's receipt.
And a step opened with the seat of a newcomer that had left, while a plan that took the seat back was being stored.

**Cause.** `Outcome` read only the plan in force, which does not list [interim seats](bug-lagging-stage-skips-steps.md). A receipt waited only for a plan in which a seat began or ended at the next step, and a seat that is taken back does neither.

**Fix.** The ledger answers by the newest plan's interim seats, or by the step's receipts once those are over. A receipt waits for any plan that changes the seats of the next step.

**Tests.** `TestANewcomerCountsInALaggingStageFromItsNextStep`, `TestAnInterimSeatIsKnownBeforeItsStepAndAfterThePlansHaveDroppedIt` and `TestNoStepOpensWithAnInterimSeatThatAPlanIsTakingBack`.
The judge and the audit now also demand that a receipt names every interim seat of its step, and that a plan gives one only where it places that peer.

**Cost.** One more key in the ledger. In a run that has had interim seats, a peer that asks for a step in which it had no seat costs a read of each stage's receipt.
