# Muon with AdamW beside it left a run that no script could go on with

**Fixed.** STALL

**Found by** a model trying what public reports describe, on real processes.

**How it showed.** The script wrapped Muon, and stepped AdamW itself. Step 1 committed, the trainer failed, and the mended script got `WrongRecipe`.

**Cause.** A part had one optimizer, and took all other weights for frozen.

**Fix.** [The wrappers take several, and decline a first recipe with weights of none](../572-several-optimizers.md).

**Test.** `test_muon_alone_is_declined_before_it_is_the_runs_recipe`, and the rest of `test_joined.py`.
