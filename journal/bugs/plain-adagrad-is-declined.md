# torch's own Adagrad was declined for a false reason

**Fixed.** PROMISE

**Found by** a tester of the clients, on real processes. It came with [that fix](master-weights-of-norms-forget-the-organisers.md).

**How it showed.** With `init --weights`, it was declined if only zeroed biases trained, or one tensor with an `initial_accumulator_value`.

**Cause.** Its constant `sum` could not be told from a copy of the weights.

**Fix.** That value of that very class is known to be a constant.

**Test.** Python: `test_adagrads_sum_is_not_taken_for_a_copy_of_the_weights`.

**Cost.** None.
