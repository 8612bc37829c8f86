# A hook that came after the wrapping was missing from replayed steps

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A script clamped its weights in a hook that it registered on the wrapper. After all trainers were restarted, they agreed on a wrong model, and it was exported.

**Cause.** Wrapping replays the missed steps. Only the wrapper's `register_step_pre_hook` was declined for that.

**Fix.** The other is declined too, and so is any step once the wrapped optimizer's own hooks have changed.

**Test.** Python: `test_a_hook_that_the_replayed_steps_lacked_is_declined`.

**Cost.** A hook that only logs must come before the wrapping too. torch's hooks for all optimizers are not seen.
