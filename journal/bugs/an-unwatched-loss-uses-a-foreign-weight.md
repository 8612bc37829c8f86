# A loss can use a weight of no stage unseen

**Open.** WRONG

**Found by** a model reading [the project's records](a-loss-uses-a-weight-of-no-stage.md) (K36).

**How it shows.** Without `Part(model=)`, or if it is compiled, the loss trains against values that its own script drew. A cut through a copied model's tied weights is unseen too.

**Why it stays.** To one trainer, a head that was drawn at random looks like a teacher or a perceptual loss that was loaded from a file, and those must work. Replicas could compare such weights in their sketches, which would miss a common seed and a stage of one. That was judged by reading, and not built.

**Test.** `test_a_loss_with_a_weight_of_no_stage_is_refused_without_the_whole_model_too` is expected to fail.
