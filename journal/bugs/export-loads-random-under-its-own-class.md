# An export lacked its tensors under the class that its config named

**Fixed.** WRONG

**How it showed.** A Qwen3.5 export lacked 27 tensors under `Qwen3_5ForConditionalGeneration`: a loss of 5.17, where the trained model had 0.79.

**Found by** a model testing the ready trainer from outside.

**Cause.** Only the text model is trained, and the export had the whole model's config.

**Fix.** An export has the built model's config, which names its class. `init` loads such an export in [the trial](../320-the-true-model.md), and `evaluate` goes by that class too.

**Test.** `test_the_first_weights_with_an_exports_files_are_the_named_model`.

**Cost.** Such an export has no vision tower in its config. It never had one in its weights.
