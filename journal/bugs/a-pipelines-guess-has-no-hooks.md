# A pipeline's guess skipped the optimizer's hooks

**Fixed.** WRONG

**Found by** the model that fixed [the data-parallel case](overlap-guesses-without-the-hooks.md).

`move_on` stepped a copy of the optimizer, which has no hooks. With overlap, microbatches were so computed on weights that no hook had clipped or bounded.

**The fix.** If hooks matter, the real optimizer takes two steps on the replica's own gradient, which are then undone. One step of twice the length, as without hooks, would pass a hook's bounds.

**Test.** `test_a_pipelines_guess_has_the_optimizers_hooks_and_leaves_no_trace`.

**Cost.** Such a stage copies its whole state for a guess, and its hooks are called twice more in a step. The effect on the loss was not measured.
