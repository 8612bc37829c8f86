# A result's name was read while it moved to the disk

**Fixed.** FLAKY

**Found by** the race detector, in a run of the suite.

**Cause.** Only reads and writes of a coded result took the lock that guards its handle.

**Fix.** So do `Name` and `Stat`.

**Test.** `TestAResultCanBeLookedAtWhileItMovesToTheDisk`.
