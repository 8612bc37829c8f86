# A pipeline's guess skipped the optimizer's hooks

**Fixed.** WRONG

**Found by** the model that fixed [the data-parallel case](overlap-guesses-without-the-hooks.md).

`move_on` stepped a copy of the optimizer, which has no hooks. With overlap, microbatches were so computed on weights that no hook had clipped or bounded.

**The fix.** If hooks matter, the real optimizer takes a step on the replica's own gradient, which is then undone. The guess goes twice as far, as without hooks, so it can still pass a bound that a hook clamps to, by one step's change. Two whole steps would not, but they are another guess than the documented one: 0.003 off after six steps.

**Test.** `test_a_pipelines_guess_has_the_optimizers_hooks_and_leaves_no_trace`.

**Cost.** Such a stage copies its whole state for a guess, and its hooks are called once more in a step. The effect on the loss was not measured.
