# After a change of leader, receipts listed a revoked seat without its name

**Fixed.** PROMISE

**Found by** a tester of the averaging, with the audit on real processes.

**How it showed.** 13 receipts had a dropped seat whose name was empty, so neither the organiser nor the audit could tell who it was.

**Cause.** A new leader took names from the last receipt's members, and from reports. A seat that was out already, and is dead or revoked, has neither.

**Fix.** It takes those of the dropped too. This costs nothing.

**Test.** `TestANewLeaderNamesTheSeatsThatItNeverHears`.
