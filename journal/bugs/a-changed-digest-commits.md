# A digest that changes while its only holder waits is committed

**Fixed.** WRONG

**Found by** the simulator, in `guests` 610008607.

**How it showed.** One member of two had a full disk, so the other waited alone with the result until the deadline. Its memory went bad meanwhile, and the receipt got a digest that no file has.

**Cause.** The round compared a peer's digest with the others', but never with its own earlier reports.

**Fix.** A second digest for the same result is a conflict, and the members reduce again.
An error in the only holder's first report [is caught otherwise](an-only-holders-wrong-digest-commits.md).

**Tests.** `TestTheOnlyHolderOfAResultIsNotBelievedOnceItsDigestHasChanged` and `TestADigestThatChangesWhileItsOnlyHolderWaitsIsNotCommitted`.

**Cost.** None.
