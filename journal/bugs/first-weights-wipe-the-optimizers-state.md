# The organiser's weights took an optimizer's first state away

**Fixed.** CRASH

**Found by** a tester of the clients, on real processes.

**How it showed.** With `init --weights`, an optimizer that makes its state as it is built died of `KeyError` in step 1, on every trainer and after every restart.

**Cause.** A file without an optimizer's state was taken to mean an empty one.

**Fix.** The wrapper notes a state of constants and copies of the weights, and makes it anew for each weight for which the file has none.

**Test.** Python: `test_an_optimizer_keeps_the_state_that_it_was_built_with_beside_the_organisers_weights`.

**Cost.** A pass over any such state at the wrapping. One with random values [is declined](random-optimizer-state-is-lost.md).

**Attacked** by somebody else, who found that [copies of ones passed for constants](master-weights-of-norms-forget-the-organisers.md).
