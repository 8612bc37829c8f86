# One GPU's NaN spoilt its whole machine's gradient

**Fixed.** PROMISE

**Found by** a model testing the connectors from outside.

A lone machine with two trainers aborted 5 steps of 10, as `team` averaged their inputs unchecked.

**The fix.** An input that is not finite is left out, with its weight and loss, and its trainer gets a notice. In a pipeline the whole hand-in is still refused, since the other stages count the same microbatches.

**Test.** `test_one_gpus_nan_leaves_the_others_gradient_in`.

**Cost.** One more pass over each chunk while it is in the cache, which was not measured. That trainer's `step` returns the machine's receipt, and not None.
