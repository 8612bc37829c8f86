# Volunteers with another loss train along unnoticed

**Fixed where code is published, and impossible to fix otherwise.** WRONG

**Found by** a model reading [the project's records](../41-one-recipe.md) (K42).

**How it shows.** A recipe has tensors and settings, and no code. Published code is the same for all.

**Fixed in part.** A recipe now names the model's first 256 layers of `torch.nn`, with constants such as `eps`, `stride` and `num_heads`. So `Tanh` in the place of `ReLU` is refused, and a transformer's activation is [compared by its values](unequal-activations-pass-for-equal.md). A layer is compared only if both trainers name it, so a fused class and an older run still pass (`test_a_model_with_other_layers_is_refused_but_not_one_with_a_quicker_class`).

**With published code,** [no other script is taken](../583-only-the-published-code.md) unless the organiser allows it. That page has the proof for the rest.

**Why own scripts cannot be checked.** `Optimizer` is given gradients, and never a batch or a loss. A gradient of another loss is also that of the right loss on other labels, so no check of it can tell the two apart.
Nor can a whole model be compared by its values: the recipe is fixed before the first batch, and nothing says what its input looks like.
A digest of `forward`'s source would refuse activation checkpointing and fused kernels, which are each volunteer's own choice.

**Tried.** A prototype compared the kinds of nonlinear kernel in a first pass. It refused four of five equal pairs: SiLU, GELU, attention and a squared error, each fused and by hand. Of five unequal ones it caught only `tanh` for `relu`, and missed a residual, a causal mask, a temperature and a sum for a mean.

**Test.** `test_another_script_trains_beside_published_code_only_if_the_organiser_allows_it`.

**Cost.** To change such a layer in mid-run takes an edition.
