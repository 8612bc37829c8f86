# A follower evaluates with stale statistics in a pipeline, or in a home-made layer

**Fixed.** WRONG

**Found by** the author of [the fix for torch's norm layers](a-followers-batch-norm-stays-untrained.md), by reading. Tests then showed it.

**How it shows.** A trainer computes nothing for many steps, and its script evaluates the model that it holds. The weights are the run's. The running statistics are those that it loaded, in a `Stage`, and in any layer that is not one of torch's norms. No gradient or saved state is changed by this.

**Cause.** Statistics do not follow from the results. What a follower has in their place is the members' word, so it goes into saved states only.

**What failed.** For home-made layers, [three ways to get the workers' values](idle-peers-own-buffers-are-taken.md) gave values that the layer had never had, and a lone worker's copy is one key's word, which must not reach a model that will compute.
For a `Stage`, the wrapper's way would need [a batch to be left out afterwards](a-liar-taints-a-followers-first-gradient.md), and a stage's outputs have by then reached the others' gradients.

**Fix.** A `Stage` knows when it computes. It lends its norm layers the estimate between steps and for held-out microbatches, and takes it out before any gradient. Home-made layers [are declined](idle-peers-own-buffers-are-taken.md).
An `Optimizer` now shows the estimate from the first step that it sits out, and after the steps that it replays on joining.

**Tests.** Python: `test_and_an_idle_stage`, `test_but_no_gradient_of_a_stage_rests_on_a_liars`, `test_a_held_out_microbatch_is_evaluated_with_them` and `test_so_has_a_joiner_that_has_replayed_steps`.
