# A microbatch with many labels counted in the last stage only

**Fixed.** WRONG

**Found by** a model testing the clients from outside.

**How it showed.** Among microbatches of 2 to 4 labels, one had 256. The first stage's gradient was off by 310%.

**Cause.** The gradient that goes back is that of the loss's sum, and was refused as wild. A refusal excused any difference.

**Fix.** Its size is its total magnitude for each unit of weight. The mean for each unit would make a short, unpadded microbatch wild in turn. See [the rule](../330-one-batch-for-all-stages.md).

**Tests.** `test_a_gradients_size_does_not_depend_on_its_length_or_padding`.

**Cost.** The guard's usual size of gradients changes its scale.
