# A changed copy steered the next step's guess

**Fixed.** WRONG

**Found by** a model testing pipelines with overlap from outside.

**How it showed.** A weight changed amid a pass. The trainer noticed, and gave that sum up. But the next step's microbatches counted, computed at weights that were 26 to 66% from the state, where 0.6% was usual.

**Cause.** The next step's copy had been moved by that very sum.

**Fix.** A guess first reads the earlier step's weights, and follows no sum of changed ones. To throw the later work away would not do, as the stage before may have counted its gradients by then. It costs up to one more reading of the weights in each step with overlap.

**Test.** `test_no_guess_follows_a_sum_of_weights_that_have_changed`.
