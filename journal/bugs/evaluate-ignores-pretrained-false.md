# `evaluate` took pretrained weights for the first model of a run without them

**Fixed.** WRONG

**How it showed.** With `pretrained = false` it gave 0.971, and the run's first model had 5.584.

**Found by** a model testing the ready trainer from outside.

**Cause.** It always loaded the file.

**Fix.** `init` and `evaluate` share `first_model`, which then builds from the seed, as trainers do.

**Test.** `test_a_first_model_that_is_not_pretrained_is_evaluated_as_trainers_build_it`.

**Cost.** None.
