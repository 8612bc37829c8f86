# With local steps, weights that a script loaded were averaged into the run

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

`DiLoCo` put its starting weights back before the seal was checked, so it took any change between local steps for their work.

**The fix.** It takes a fingerprint after each local step, and compares it before the next. A change is left for the seal to find, so the state is
loaded again as with `Optimizer`, and the local steps begin anew.

**Tests.** `test_with_local_steps_loaded_weights_do_not_reach_the_run`, `test_with_local_steps_a_loop_that_keeps_changing_the_weights_is_told_so`.

**Cost.** Two fingerprints of the weights in each local step. A loop that clamps weights between local steps must now do so in a hook.

**Attacked** by somebody else: weights that go wrong within an outer step left [their momentum behind](inner-moments-outlive-refused-weights.md).
