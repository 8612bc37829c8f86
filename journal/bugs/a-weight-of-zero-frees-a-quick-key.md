# Others' weights of 0 let a quick key, or an absurd gradient, commit alone

**Fixed.** WRONG

**Found by** a model testing [a fix for NaNs](most-trainers-nans-abort-a-step.md) from outside.

**How it showed.** Two trainers of three compute for longer than the deadline, and once hand in a weight of 0. If that was in step 1, the quick one committed 69 of 69 steps alone. If later, 24 of 24 aborted.
And beside two weights of 0, a norm of 1e8 committed where 1.4 was usual.

**Causes.** A founder without weight had no vote. Only a hand-in in time showed that a trainer had a weight again, so no hold waited for it. And a lone gradient was its own median.

**Fix.** A late hand-in says whether it had a weight, and one that had renews a vote. A voter without weight stands for the stage's usual scale.
The first try passed the conductor's test and failed on real processes, as a peer left the weight out of a hand-in for a past step.
[Every founder votes](weightless-founders-free-a-quick-key.md).

**Tests.** `TestOneStepWithoutTheOthersWeightsFreesNoQuickKey`, `TestAbsurd`.

**Cost.** After eight steps without weight, a slow trainer has no vote until it hands one in on time, like a newcomer.
