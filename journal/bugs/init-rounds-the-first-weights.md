# `init` rounded float32 first weights to 16 bits

**Fixed.** WRONG

**How it showed.** With a float32 file whose config said bfloat16, 37,069 of 37,280 weights were rounded.

**Found by** a model testing the ready trainer from outside.

**Cause.** `init` loaded the model in its config's type, and saved that.

**Fix.** It loads and saves float32, and compares logits in [the trial](../320-the-true-model.md).

**Test.** `test_the_first_weights_with_an_exports_files_are_the_named_model`.

**Cost.** The coordinator's file of a 16-bit model's first weights is twice as large.
