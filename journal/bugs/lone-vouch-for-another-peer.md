# A returning peer's diverged state was vouched for because another peer had been alone

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

**Fix.** A peer's word counts only for the present state, and only if the step that made it had no other seat. A trainer gives up a state whose snapshot a receipt refutes.

**Tests.** `TestALonePeerVouchesOnlyForTheStepThatItHadToItself`, `TestAStateIsGivenUpWithTheSnapshotThatItWasLoadedFrom`.

**Attacked** by somebody else, by reading only: a lone peer's word across aborts, in a tie, and while it parts. Nothing was found.
