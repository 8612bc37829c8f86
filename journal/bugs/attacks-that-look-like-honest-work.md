# A flipped sign, or a weight or size that was always false, counts until it is revoked

**Open.** WRONG

**Found** while making the guard leave honest runs alone. K47, K48.

**It shows** when a member negates its gradients at their usual size, or from its first step claims far too much weight, or outside a pipeline has up to 25 times the size, from its first step or without a loss like the others'. `status` names it, but it counts in full.
A flipped sign costs about 4% of the final loss, where the aim is 2%. Noise of ten times the size that goes on costs 6%, and times -10 ruins the model. The first steps of any other attack count too, which costs up to 1% in a run of 600 steps, 3.4% in one of 150, and 7.1% in a small pipeline.
A model testing the guard found that a loss of 0 acts as none: with four trainers that all told 0, times -10 kept counting. Equal constants say nothing of the data, so that was left.

**Cause.** Honest data of another label, a large batch of other data, a joiner's unlearnt data and an honest spike give the same measures. The rules that caught these attacks changed honest runs.

**Tried.** Entries [335](../335-a-gradient-counts-whole.md), [377](../377-a-key-is-held-against-itself.md) and [460](../460-a-leap-and-its-loss.md) have the attempts to tell them apart. It would take a second computation of the same samples, and so new messages. `init --max-weight` and `--max-norm` bound them.

**Tests**, marked as expected to fail: `TestAWrongSignIsKeptOut`, `TestAWeightThatWasAlwaysFalseIsKeptOut`, `TestASlipFromTheFirstStepIsCaught`, `TestASlipIsCaughtWithoutALoss`, `TestAHeavyNewcomerIsHeldAgainstItsLike`, `TestNoiseOfTenTimesTheSizeNeverCounts`.
