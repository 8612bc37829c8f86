# A float32 export claimed to be FP8

**Fixed.** WRONG

**How it showed.** The export of an FP8 model had no scales, and still had its `quantization_config`.

**Found by** a model testing the ready trainer from outside.

**Cause.** The first model's config was copied.

**Fix.** `exported_config` drops it. `init` asks transformers to dequantise, and refuses a model whose tensors are then not those that trainers build.

**Test.** `test_the_first_weights_with_an_exports_files_are_the_named_model`. It has not run on a GPU.

**Cost.** None.
