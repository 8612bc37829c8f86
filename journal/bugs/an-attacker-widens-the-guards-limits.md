# An attacker widens the limits that it is held to

**Fixed.** WRONG

**Found by** `scripts/checks/bad_volunteers.py`, and the simulator in `rogues --target` 610015343.

**How it showed.** Noise of ten times the size was never suspended. A gradient times -10 counted for nine steps, and cost 17% of the final loss.

**Cause.** The attacker's own steps went into the stage's spread and its usual agreement. A reversal also had to pass -0.05, which a light member's cannot.

**Fix.** [They no longer do](../377-a-key-is-held-against-itself.md#why-attacks-that-began-in-step-50-did-so-much-harm), and that bound is as low as -0.02 where the usual agreement is small.

**Tests.** `TestASlipWidensNoLimitByItsSmallerSteps`, `TestSeedsWithALyingOwnerThatOnceFailed`.

**Cost.** None seen.
