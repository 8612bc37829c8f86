# A true state that only one peer had was never used, and was rolled back past

**Fixed.** LOSS

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**Fix.** No timer rolls back past it, and after the organiser's word it is set aside. A peer's word for a step that it had to itself now outlasts aborts, and snapshots
vouch for each other across them. If its result is lost, a member's state is used once the organiser has revoked the step's other members, as in a tie.

**Tests.** `TestAMembersStateThatCannotBeRecomputedIsUsedOnceTheOtherMembersAreRevoked`, `TestSnapshotsVouchForEachOtherAcrossAborts`.

**Left.** That remedy reads the last receipt, so it ends if a step aborts first. Unasked, such a state is not used, as nothing tells it from one that a mishap has spoilt.
