# An upgraded run took an edition that added a key to the model's configuration

**Fixed.** WRONG

**Found by** a model testing the ready trainer from outside.

**How it showed.** In a run that `15125bd6` began, the first edition since could add `is_causal: false`, and trained the old weights as another model.

**Cause.** `KeepsModel` compared only the keys that both recipes have, as releases of transformers differ in theirs.

**Fix.** It compares all of them, as the run has always done between its trainers.

**What lost.** To excuse the keys that the library adds to the file's. It also moves some of those, as into `rope_parameters`, so an added one would pass for its own.

**Tests.** `TestAnUpgradedRunsEditionAddsNothingToItsModel`, `test_no_edition_brings_another_model_or_tokenizer`.

**Cost.** That one edition cannot bring a release of transformers with other keys. The refusal says so.
