# A loss computed with a weight of the model that no load reached

**Fixed.** WRONG

**Found by** the author of [that fix](a-criterions-weights-have-no-names.md), by reading. A test then showed it.

**How it showed.** A pipeline's loss called a frozen head that was in neither the stage's module nor its optimizer. It trained without a word, against the values that its own script had drawn.

**Cause.** A state has only the tensors of the module and the optimizer.

**Fix.** A part's first loss is watched, and refused if it computes with another parameter of the part's `model`. The error names it, and says to give it to the optimizer.

**Test.** Python: `test_a_loss_that_uses_a_frozen_head_of_the_model_needs_it_in_the_stage`.

**Cost.** A script that had loaded the right head by itself is refused too. After the first stage, the error comes with the third step that has lost all its microbatches.

**Left.** Without `model=`, such a weight cannot be told from a constant of the loss, which is code that no recipe sees. [Nor is a compiled loss watched](a-watched-loss-is-refused.md).
