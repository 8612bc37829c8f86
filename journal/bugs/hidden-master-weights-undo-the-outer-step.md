# Master weights outside an optimizer's state undo DiLoCo's outer step

**Fixed.** WRONG

**Found by** a model reading [the project's records](inner-master-weights-undo-the-outer-step.md) (K38).

**How it shows.** The next inner step overwrites what the outer step put into the model, as only copies in `state` are set.

**Fix.** `DiLoCo` rehearses on a small copy: it shifts the weights between two steps, and declines a class that takes over 92% of that back.

**Test.** `test_master_weights_outside_the_state_are_declined`.

**Cost.** Of 225 pairs of a class of pytorch-optimizer and a type, it declines FTRL, and DAdaptAdaGrad in float32. Both compute the weights from their sums alone. A class that cannot be copied is not checked.
