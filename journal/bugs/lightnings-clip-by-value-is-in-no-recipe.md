# Lightning's clipping by value was in no recipe

**Fixed.** PROMISE

**Found by** a model testing the frameworks from outside.

Two volunteers clipped at 0.5 and 0.1. Neither was refused, and 11 of 12 steps aborted.

**The fix.** Every data-parallel recipe has `max_grad_value`, also where that is None.

**Test.** `test_lightnings_clipping_by_value_is_in_the_recipe`.

**Cost.** A run that an older release began compares it only from its next edition on.
