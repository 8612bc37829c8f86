# A stage got its neighbour's dict in another order

**Fixed.** WRONG

**Found by** a model testing pipelines from outside.

**How it showed.** One stage returned `{"x": ..., "skip": ...}`, and the next did `x, skip = inputs.values()`. The two were swapped, and every step committed.

**Cause.** The dict was built in the order of the file's data, which is by type and name.

**Fix.** The header lists the tensors in the sender's order, and the dict is built in that. The file has the same entries and size.

**Test.** `test_a_stage_gets_its_neighbours_dict_in_the_order_that_it_was_made`.

**Cost.** None.
