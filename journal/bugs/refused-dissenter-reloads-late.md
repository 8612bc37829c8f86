# A refused dissenter reloaded one tied step late

**Fixed.** Time

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** A follower's snapshot contradicted a lone replica, and the tie refused both. The follower kept its state until it had voted again, so one more step aborted.

**Cause.** A peer read a receipt's refusals only for a step in which it had shown a sketch. A dissent is heard in a later step than its own.

**Fix.** From its first dissent until its next load, it reads them all.

**Test.** holder: `TestADissenterRecomputesAsSoonAsItIsRefused`.
