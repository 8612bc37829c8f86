# Master weights of norms put ones in place of the organiser's values

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes. It came with [that fix](first-weights-wipe-the-optimizers-state.md).

**How it showed.** With `init --weights`, an optimizer that copies the weights as it is built, and only norms or zeroed biases to train, step 1 wrote ones and zeros into the model.

**Cause.** A value of the state that did not vary was taken for a constant. But so is a copy of ones, and so is the norm of a weight.

**Fix.** It is a constant only if it is the same for unlike weights, or is 0 for weights that are not. Otherwise the wrapper declines if the organiser's file changes that weight, and says to load the file before the optimizer is built.

**Test.** Python: `test_a_state_that_may_be_of_the_scripts_own_weights_is_declined`.

**Cost.** True constants are declined too where they cannot be told from such values, as another library's eager zeros for zeroed biases. Such volunteers need the organiser's file.
