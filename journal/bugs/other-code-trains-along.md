# Volunteers with another loss train along unnoticed

**Open.** WRONG

**Found by** a model reading [the project's records](../41-one-recipe.md) (K42).

**How it shows.** A recipe has tensors and settings, and no code.

**Why it stays.** `Optimizer` is given gradients, and never sees the loss or a batch, so it has nothing to compute again. A digest of the model's source would miss the loss, and refuse volunteers with another release of torch or transformers. That was judged by reading, and not built. Published code is the same for all.

**Test.** `test_a_model_that_computes_something_else_is_refused` is expected to fail.
