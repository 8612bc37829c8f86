# A weight that was a tensor crashed a trainer with a global batch

**Fixed.** CRASH

**Found by** a tester of the clients, on real processes.

**How it showed.** `step(weight=mask.sum(), loss=loss)` ended in "Object of type Tensor is not JSON serializable". A negative weight was added to the others.

**Cause.** A weight was converted and checked only when it was handed in, and by then it was part of a sum.

**Fix.** `step` does both first.

**Test.** Python: `test_a_gathered_batch_may_have_a_tensor_for_its_weight_but_no_negative_one`.

**Cost.** None.
