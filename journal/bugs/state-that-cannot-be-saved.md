# An optimizer whose step made an unsavable state failed after the recipe was fixed

**Fixed.** PROMISE

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

The wrapping tried to save only the state from before the first step.

**The fix.** For a class that is not torch's own, it also takes two steps with a copy, on copies of each group's smallest tensors, and tries to save that.
An object that appears later, or in an optimizer that cannot be copied, is still found only at its first save.

**Tests.** `test_an_optimizer_whose_step_makes_a_state_that_cannot_be_saved_is_declined`.

**Cost.** Such a class's `step` is called twice more, on the copy.

**Attacked** by somebody else: it also declined an inner optimizer of `DiLoCo`, whose state is never saved. Mended: `test_an_inner_optimizer_may_keep_anything_since_it_is_never_saved`.
