# A probe wrote to frozen weights

**Fixed.** PROMISE

**Found by** a model testing the core from outside.

**How it showed.** With loralib's layers and dropout, a trainer lost its work and loaded its state after every probe.

**Cause.** The probe called `eval`, which merged made-up adapters into true weights.

**Fix.** It only clears each `training` flag.

**Test.** `test_a_probe_merges_no_made_up_adapter_into_a_frozen_weight`.

**Cost.** A module that stops drawing only in its own `eval` has wider margins.
