# A head that the loss calls lost its names

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** In a mostly frozen stage, the organiser's trained head was taken for new adapters: step 1's loss was 2.4 in place of 0.52. The export called it `parameter 2`.

**Cause.** Only the tensors of the stage's module were looked up in the whole model.

**Fix.** The optimizer's are too.

**Test.** Python: `test_the_weights_of_a_criterion_have_the_models_names`.

**Cost.** Such a stage has another recipe than before. What is neither in the module nor in the optimizer is still no part of the state, and [is now refused](a-loss-uses-a-weight-of-no-stage.md).
