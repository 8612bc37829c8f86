# With an older torch, a loaded NAdam or ASGD state was rounded

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

Without `preserve_state_dtype_on_load`, torch casts float32 scalars to the weights' type. Replicas that had loaded then outvoted the sound one.

**The fix.** After torch's load, every tensor whose type it has changed is put back.

**Tests.** `test_a_state_is_loaded_in_its_own_types_by_an_older_torch_too`.

**Cost.** None.
