# Under autocast, a stage computed with random weights after a load

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

Autocast caches 16-bit copies of weights until its block ends. `cut` filled that cache with the weights that `build` had made, and the load did not clear it.
Likewise, a loop that was all under autocast never saw an update, and autocast reached into an optimizer's own products.

**The fix.** Every load, update and swap of the weights clears the cache. Passes without gradients do not fill it, and an update runs with autocast off.

**Tests.** `test_under_autocast_the_step_after_a_load_computes_with_the_runs_weights`, `test_a_loop_that_is_all_under_autocast_computes_with_the_weights_of_each_step`,
`test_the_callers_autocast_does_not_reach_into_an_update`.

**Cost.** A pass without gradients casts its weights anew.
