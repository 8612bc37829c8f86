# Overlap's guess skipped the optimizer's hooks

**Fixed.** WRONG

**Found by** a model that compared real trainers and peers with one PyTorch process.

**How it showed.** With clipping by value in a hook, the loss went from 144 to 108 in 60 steps, and in one process to 0.056.

**Cause.** The guess was stepped by a copy of the optimizer, which has no hooks.

**Fix.** An optimizer with a hook before its step, or with one that has been seen to change an update, takes the step itself. All but the weights is then undone.

**Test.** `test_a_guess_has_the_hooks_of_the_update_and_leaves_no_other_trace`, in `test_odd_steps.py`.

**Cost.** Such hooks are called once more in a step. [A pipeline's guess](a-pipelines-guess-has-no-hooks.md) still has none.
