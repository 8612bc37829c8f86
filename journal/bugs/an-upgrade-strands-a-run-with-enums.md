# An upgraded trainer was refused by a run with an enum in its configuration

**Fixed.** STUCK

**Found by** the author of [the fix that compares such values](a-configs-objects-compare-equal.md), which caused it.

**How it showed.** A run that an older release had begun told each upgraded trainer that "config.activation is Activation.RELU in place of Activation". So it was with sets, types and objects.

**Cause.** The run's recipe has only the class of such a value, and recipes are compared as text.

**Fix.** A trainer that has such values and is refused gives its recipe again, in the older words. Those match no recipe that has the values, so nothing more gets into a newer run.

**Tests.** Python: `test_a_run_whose_recipe_names_only_an_enums_class_goes_on`, and the one after it.

**Cost.** In the older run those values stay unchecked, as nobody has recorded them, and the trainer warns of each. Its peer logs a refusal, and is out of the run for a moment, whenever a script starts.

**What failed.** Nothing.
