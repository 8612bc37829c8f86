# An upgraded run takes an edition that adds a key to the model's configuration

**Open.** WRONG

**Found by** a model testing the ready trainer from outside.

**How it shows.** In a run that `15125bd6` began, the first edition since may add `is_causal: false`, and trains the old weights as another model.

**Cause.** `KeepsModel` compares only the keys that both recipes have, as releases of transformers differ in theirs.

**Test.** `TestAnUpgradedRunsEditionAddsNothingToItsModel`, marked as expected to fail.
