# A model that FSDP had sharded ended in a raw error of torch's

**Fixed.** CRASH

**Found by** a model trying a volunteer's set-ups.

The manual rules FSDP out, but nothing checked for it.

**The fix.** `Part` declines a module of either FSDP, or one with a `DTensor`, by name.

**Test.** `test_a_sharded_model_is_declined_by_name`.

**Cost.** None.
