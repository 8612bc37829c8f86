# Trained adapters were passed over as PEFT saves them

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** With `adapter_model.safetensors` in the organiser's folder, the run began from new adapters.

**Cause.** PEFT's file leaves the adapter's name out of its tensors', and the recipe did not know that form.

**Fix.** In a model with one adapter, that name is looked for too, and before the base model's.

**Test.** Python: `test_trained_adapters_are_taken_as_peft_saves_them`.

**Cost.** None. With several adapters the file still needs the model's own names.
