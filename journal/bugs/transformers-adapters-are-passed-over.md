# Trained adapters were passed over after `add_adapter`

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes. It is what [that fix](trained-adapters-are-passed-over.md) missed.

**How it showed.** The organiser's folder had `adapter_model.safetensors`, and the run began from new adapters, at a loss of 3.7 in place of 0.70. So it did with an adapter named `model`.

**Cause.** The file's names begin with `base_model.model.` even if the model's do not. And the adapter's name was cut out wherever it stood.

**Fix.** Both forms are looked for, and the name is cut out only where PEFT puts it.

**Test.** Python: `test_trained_adapters_are_taken_however_they_were_added`.

**Cost.** None.
