# After a change of leader, receipts listed a revoked seat without its name

**Fixed.** PROMISE

**Found by** a tester of the averaging, with the audit on real processes.

**How it showed.** 13 receipts had a dropped seat whose name was empty, so neither the organiser nor the audit could tell who it was.

**Cause.** A new leader took names from the last receipt's members, and from reports. A seat that was out already, and is dead or revoked, has neither.

**Fix.** It takes those of the dropped too. This costs nothing.

**Attacked** by a later check of the promises, on real processes. A seat that no receipt had yet, or that a lagging stage's plan kept after the conductor had forgotten it, was still nameless.
The coordinator now looks such a seat up in the roster before it stores the receipt. That costs one read for each, and 0.25 s at most in all.

**Tests.** `TestANewLeaderNamesTheSeatsThatItNeverHears` and `TestAReceiptNamesASeatThatNoLeaderHasHeardSinceItWasPlaced`.
