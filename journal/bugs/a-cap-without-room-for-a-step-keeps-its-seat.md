# A volunteer whose cap had no room for a step kept its seat

**Fixed.** MINOR

**Found by** a model asking why the review's case for [a new billing day](a-new-billing-day-is-ignored.md) no longer came to rest.

**How it showed.** With 1 MB left and vectors of 4 MB, it stayed in the run, where its first step could only be cut off.

**Cause.** Measuring the link used to spend such a cap, and [no longer does](measuring-the-link-spends-the-cap.md).

**Fix.** Beside others, it rests once less than one vector is left. A coded vector's size is not known beforehand, so there it rests with about 5% left, as before.

**Test.** `TestAMachineRestsIfItsCapLeavesNoRoomForAStep`.

**Cost.** None.
