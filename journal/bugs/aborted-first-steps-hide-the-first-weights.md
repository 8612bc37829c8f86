# A stage whose first steps all aborted gave a newcomer no state

**Fixed.** HANG

**Found by** a tester of the averaging, on real processes.

**How it showed.** A stage's only volunteer handed in a weight of 0. A newcomer whose trainer started late was told that nobody has the first weights, and every step aborted.

**Cause.** That volunteer's saves of the aborted steps counted as safe, so the first weights were no longer offered, and could be deleted. The saves were not offered either, as it had never been a member.

**Fix.** Until a step has committed, no later state replaces the first weights.

**Tests.** `TestTwoKeysThatHaveNotTrainedMakeNoAbortedStepSafe`, and `TestTheFirstWeightsStayOnOfferWhileEveryStepAborts`, whose case a later fix covers too.

**Cost.** Until then, other stages' peers may keep results for longer.
