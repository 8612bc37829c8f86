# A stage's first trainer could still choose what the organiser had given

**Fixed.** SECURITY, WRONG

**Found by** a reviewer of [that fix](first-optimizer-state-is-believed.md), by reading, and then on real processes.

**How it showed.** With `init --weights`:
- A file in float64 or of integers for a model in float32, or one in float32 for a model in float64, had no digest that fitted. Any values passed.
- Recipes were compared without their tensors' other names. So the first could have everybody start one layer from another's weights, or call it a new adapter.
- A trainer that had trained elsewhere made the first state with the rate, the schedule and the counters that it had reached. The others began with the recipe's.

**Cause.** What could not be checked was taken as sound.

**Fix.** Those conversions have digests, and a recipe that needs any other is declined. Recipes must take each tensor from the same place in the file.
Every load begins from the optimizer's and the scheduler's first settings.

**Tests.** `TestTheFirstRecipeDoesNotChooseWhatOthersTakeFromTheOrganisersFile`. Python: `test_a_forgery_is_refused_in_any_type_that_the_file_is_converted_to`, the two after it,
and `test_a_trainer_that_has_trained_elsewhere_makes_the_first_state_as_a_new_one_would`.

**Cost.** A file with 8-bit floats, 16-bit integers or complex values must have the model's types. What is converted to float64 is checked to float32's precision.

**What failed.** At first only torch's names of types were known, so a trainer of one's own that said `float32` was declined. An older proof showed that (`TestATrainerNeedNotBeTorchsToNameItsTypes`).
