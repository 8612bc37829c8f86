# Adapters that were computed from a random base spoilt the organiser's model

**Fixed.** WRONG

**Found by** a reviewer of [the check of first weights](first-optimizer-state-is-believed.md), by reading, and then on real processes. A tester of the clients found it too.

**How it showed.** Volunteers build the base from its configuration, add adapters, and get the base's weights from the run. But DoRA's magnitudes are the norms of the base
that they were added to, and PiSSA's adapters are cut out of it. So the run began with a model that was not the organiser's, and nobody was told.

**Cause.** All new adapters were taken to be drawn without a look at the base.

**Fix.** For any kind of PEFT's that is not known to be so, the wrapper notes the frozen weights' norms, and declines if the organiser's have others.

**Tests.** Python: `test_adapters_that_were_computed_from_another_base_begin_no_run`, and the two after it.

**Cost.** With such adapters a volunteer must have the base model, and reads it once more. Adapters that are not PEFT's are still taken to be blind.
