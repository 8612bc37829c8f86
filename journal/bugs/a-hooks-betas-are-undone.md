# The betas that a hook set were undone

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes. It came with [that fix](a-fused-kernel-ties-sound-replicas.md).

**How it showed.** With a beta of 0.9999, a step's hook set other betas. They were gone after the update, and the weights were 14% from one process's after 12 steps.

**Cause.** Betas that were rounded for an update were put back, whatever the group had by then.

**Fix.** Only those that are still the rounded ones are put back.

**Test.** Python: `test_the_betas_that_a_hook_sets_stay_and_the_others_are_not_left_rounded`.

**Cost.** A hook that computes a beta from the last one starts from its rounded value, on every replica alike.

**Fixed later.** [Its sibling, the rate](a-factor-undoes-a-hooks-rate.md).
