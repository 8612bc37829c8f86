# Any buffer switched off the check that the first weights are complete

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

Any frozen tensor, even a mask, made a model count as adapters on a base, whose trained tensors may be missing. A tied weight
that the file had under its other name was then missing, and started from random values.

**The fix.** The recipe marks buffers, and lists the other names of a tied weight, under any of which the file may have it. A stage has a base only if most of
its parameters' values are frozen.

**Tests.** `test_first_weights_may_have_a_tied_weight_under_any_of_its_names`, `test_first_weights_must_be_whole_in_spite_of_a_buffer_and_a_frozen_table`.

**Cost.** Two more fields in a recipe's tensor, which are not compared. A model that trains more than it freezes needs all its tensors in the file.
