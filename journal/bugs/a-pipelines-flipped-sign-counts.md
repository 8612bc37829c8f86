# A flipped sign in a pipeline counted until it was revoked

**Fixed.** WRONG

**Found by** [reading](../603-attacking-the-arguments.md#shared-data). The argument for [attacks that look like honest work](attacks-that-look-like-honest-work.md) does not cover members that share their data.

**It showed** when a member negated its gradients. With three microbatches a peer, [it was not named in 100 steps](../560-the-guard-gets-its-evidence.md#on-real-processes).

**Cause.** The only evidence was the angle to other members' gradients, which is mostly chance, and missing if one member has all microbatches.

**Fix.** [A stage holds its backward pass against its forward pass](../660-a-stage-checks-its-gradient.md), before its first gradient leaves and now and then after, and stops if it is false. That page says [what remains](../660-a-stage-checks-its-gradient.md#what-remains).

**Test.** `test_a_false_gradient_never_leaves` and `test_a_stage_goes_on_without_a_trainer_that_negates`.

**Cost.** 1% of the passes, and for a moment two copies of the weights.
