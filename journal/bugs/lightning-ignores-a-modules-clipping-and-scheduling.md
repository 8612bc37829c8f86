# A LightningModule's own clipping and scheduling had no effect

**Fixed.** WRONG

**Found by** a model testing the frameworks from outside.

A lone volunteer ended at 4.46, and plain Lightning at 28.43 or 9.44. The callback takes over the limit and the scheduler, which left `configure_gradient_clipping` and `lr_scheduler_step` nothing to act on.

**The fix.** A module that overrides either is declined by name, as a replay has no Lightning to call them.

**Test.** `test_a_modules_hook_that_no_replay_has_is_declined`.

**Cost.** Such a module must move its rule into the scheduler, or a hook of the optimizer.
