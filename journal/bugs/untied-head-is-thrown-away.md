# A head was thrown away if the config said that it was tied

**Fixed.** WRONG

**How it showed.** The first model's loss was 0.97, and the run began at 5.65.

**Found by** a model testing the ready trainer from outside.

**Cause.** `from_pretrained` keeps a head that differs from the embedding. Trainers build from the config, which ties them.

**Fix.** In [the trial](../320-the-true-model.md), `init` loads the weights into the trainers' model, and refuses if one does not survive. It checks a file given by `--weights` for the same. A file that lacks a tensor, which used to be drawn at random, is refused too.

**Test.** `test_a_head_that_tying_would_lose_is_refused`, `test_a_model_whose_file_lacks_a_tensor_is_refused`.

**Cost.** The organiser must correct such a config.
