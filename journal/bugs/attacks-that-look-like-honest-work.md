# A flipped sign, or a weight that was always false, counts until it is revoked

**Open.** WRONG

**Found** while making the guard leave honest runs alone. K47, K48.

**It shows** when a member negates its gradients at their usual size, or claims far too much weight from its first step. `status` names it, but it counts in full.

**Cause.** Honest data of another label, and a large batch of other data, give the same measures. The rules that caught these attacks changed honest runs.

**Tried.** [entry 335](../335-a-gradient-counts-whole.md) has the attempt to tell them apart. It would take a second computation of the same samples. `init --max-weight` bounds the weight.

**Tests**, marked as expected to fail: `TestAWrongSignIsKeptOut`, `TestAWeightThatWasAlwaysFalseIsKeptOut`.
