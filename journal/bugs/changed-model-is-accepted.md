# Another model of the same shapes was accepted in mid-run

**Fixed.** WRONG

**How it showed.** The old weights trained on under another activation and rotary base. At a rate of 2e-9 the loss went from 0.74 to 0.90.

**Found by** a model testing the ready trainer from outside.

**Cause.** An edition may change a recipe's `config.` settings, and the ready trainer fixed nothing of its model.

**Fix.** Its recipe has `fixed.model_config`, a digest of `config.json`. The first weights that `init` writes name it too, so the run's first trainer cannot bring another. `init` also pins a hub model's `revision`.

**Test.** `test_no_edition_changes_the_model_or_the_tokenizer`, `test_the_first_trainer_must_have_the_model_that_init_had`.

**Cost.** A run that an older release began has no such setting, and goes on without the check.
