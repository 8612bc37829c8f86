# A criterion's weights got the sum of their gradients

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes. It came with the sums in float32 for stages in 16 bits.

**How it showed.** In a pipeline, a trained weight outside the stage's module, such as a learnt temperature, committed a gradient 128 times too large.

**Cause.** Only the module's gradients were divided by the microbatches' weight.

**Fix.** All the trained ones are.

**Test.** Python: `test_a_criterions_weight_gets_the_mean_of_its_gradients`.

**Cost.** None.
