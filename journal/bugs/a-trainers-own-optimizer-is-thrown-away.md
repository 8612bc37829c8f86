# A Trainer threw away an optimizer that it was given after it was made

**Fixed.** WRONG

**Found by** a tester of [the fix for a second `train`](a-second-train-call-keeps-the-old-wrapper.md), which caused it.

**How it showed.** A script set `args.max_steps` and `trainer.optimizer` before its first `train`. The default AdamW took all 20 steps, and nothing was said.

**Cause.** Whose the optimizer is was noted when the Trainer was made.

**Fix.** It is noted at the wrapping, and only that wrapper is ever dropped. An optimizer that the script puts in its place is wrapped in turn.

**Tests.** Python: `test_an_optimizer_that_a_trainer_is_given_later_is_not_thrown_away`.

**Cost.** None.

**What failed.** Nothing.
