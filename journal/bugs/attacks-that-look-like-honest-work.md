# A flipped sign, or a weight or size that was always false, counts until it is revoked

**Assumed.** WRONG: [no guard can tell them from honest work](../562-what-no-guard-can-tell.md)

**Found** while making the guard leave honest runs alone. K47, K48.

**It shows** when a member negates its gradients at their usual size, claims too much weight outside a pipeline, or there has up to 25 times the size, from its first step or with another loss. It is named, but counts in full.
A flipped sign costs about 4% of the final loss, where the aim is 2%. The first steps of any other attack count too, which costs up to 1% in a run of 600 steps, 3.4% in one of 150, and 7.1% in a small pipeline.

**What is fixed.** Times -10 used to ruin the model. [A step now needs its loss, and the run pauses](../560-the-guard-gets-its-evidence.md) if that keeps rising beside a suspect, or [beside a peer that steers a pipeline's stage](../605-an-organisers-trial.md).

**Cause.** Honest data of another label, a large batch of other data, a joiner's unlearnt data and an honest spike give the same measures. The rules that caught these attacks changed honest runs.

**Tried.** Entries [335](../335-a-gradient-counts-whole.md), [377](../377-a-key-is-held-against-itself.md) and [460](../460-a-leap-and-its-loss.md) have the attempts to tell them apart. It would take a second computation of the same samples, and so new messages. `init --max-weight` and `--max-norm` bound them.

**Tests.** `TestAFaultIsNamedForAsLongAsItGoesOn` and `TestALossThatKeepsRisingBesideASuspectIsHarm`.
