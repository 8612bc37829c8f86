# An optimizer's random first state was lost with the organiser's weights

**Fixed.** CRASH

**Found by** the author of [that fix](first-weights-wipe-the-optimizers-state.md), by reading.

**How it showed.** With `init --weights`, an optimizer that draws some of its state as it is built lost all that state, and its first step failed with a `KeyError`.

**Cause.** Such a state looks like one of earlier training, which must be dropped.

**Fix.** After the load a copy of the optimizer takes a step. If it misses a value that it was built with, the wrapper declines, and says to draw it in the first step from a common seed. To keep it would mean taking the first trainer's word for it.

**Test.** Python: `test_a_state_that_was_built_with_random_values_is_declined_before_a_step_needs_it`.

**Cost.** Two steps on copies of the smallest tensors, only where a state has been dropped.
