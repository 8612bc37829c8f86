# The probe passed a reversed gradient

**Fixed.** WRONG

**Found by** a model testing the clients from outside.

**How it showed.** On Qwen3.5 a trainer whose gradient was times -1 counted, and on Gemma a halved one. Nobody was told.

**Cause.** Those families are chaotic at the made-up weights, so the margins were larger than the tensors.

**Fix.** [Smaller weights for such a model](../1061-calm-weights.md), and a warning if none is calm.

**Test.** `test_a_family_that_is_chaotic_at_the_usual_weights_shows_a_halved_gradient` and `test_a_trainer_says_if_its_margins_are_too_wide_for_a_check`.

**Cost.** Six or more passes for the trainer that poses the question. A model that is chaotic at every size is still not judged.
