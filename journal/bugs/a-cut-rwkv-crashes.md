# An RWKV was cut, and crashed in its first microbatch

**Fixed.** CRASH

**Found by** trying `causal_lm.cut` on more kinds of model.

**How it showed.** The first pass in training mode raised torch's "more than one element of the written-to tensor refers to a single memory location".

**Cause.** RWKV rescales the weights of all its layers when its mode changes, those of other stages too. The check of a cut only evaluates.

**Fix.** A model whose evaluation writes to its weights is declined. The error names the setting with which RWKV can be cut.

**Tests.** Python: `test_a_model_that_rescales_its_weights_is_refused_unless_it_is_told_not_to`.

**Cost.** None.

**What failed.** Nothing.
