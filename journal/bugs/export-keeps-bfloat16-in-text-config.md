# An export with a nested config loaded in bfloat16

**Fixed.** WRONG

**How it showed.** After three steps at 1e-5, all of a Qwen3.5's head had moved in the file, and 27% once it was loaded.

**Found by** a model testing the ready trainer from outside.

**Cause.** Only the outer `dtype` was set to float32.

**Fix.** `exported_config` sets it at every level.

**Test.** `test_the_first_weights_with_an_exports_files_are_the_named_model`.

**Cost.** None.
