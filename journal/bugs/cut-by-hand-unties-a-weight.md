# A cut by hand untied a weight unseen

**Fixed.** WRONG

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

Without `Part(model=...)` nothing saw that two stages each trained a copy of one weight.

**The fix.** The run's first trainer notes the modules that `build` puts together, and refuses a weight of two layers that ends up in two stages. It also refuses a tensor
that is itself in two of them. A model that `build` copies or unpickles still needs `model=`.

**Tests.** `test_a_cut_by_hand_that_unties_a_weight_is_refused_without_the_whole_model_too`.

**Cost.** Importing `swarmweave.torch` registers one hook on the making of modules. A whole model stays in memory until `build` returns.

**Attacked** by somebody else: a cut that deletes the other stages' layers from the model was still untied unseen, and one that uses a tied model without its head was refused.
A layer that two stages both use passed even with `model=`. All are mended, by comparing the stages: `test_a_cut_is_refused_just_if_two_stages_would_train_one_weight`,
`test_two_stages_may_not_take_the_same_layer_of_a_model`.
