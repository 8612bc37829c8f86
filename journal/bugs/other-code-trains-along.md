# Volunteers with another loss train along unnoticed

**Open.** WRONG

**Found by** a model reading [the project's records](../41-one-recipe.md) (K42).

**How it shows.** A recipe has tensors and settings, and no code.

**Not tried yet.** Compare a gradient on a fixed batch. Until then, publish the code.

**Test.** `test_a_model_that_computes_something_else_is_refused` is expected to fail.
