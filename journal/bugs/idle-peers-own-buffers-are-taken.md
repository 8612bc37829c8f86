# An idle peer's statistics of a home-made layer are taken if no worker has saved that step

**Fixed.** WRONG

**Found by** the author of [the fix for norm layers](idle-peers-statistics-are-taken.md), by reading. A test then showed it.

**How it shows.** A layer keeps a running mean in a buffer of its own. An idle peer saves that as it loaded it, and its state is taken if there is no worker's.

**Cause.** Such buffers do not follow from the results. An idle peer had [an exact copy](home-made-statistics-are-stale.md) only from a step with one worker, in a run without a target.
And it had none if any such buffer is of integers, is named as a weight or a bias, changes in float64 or in a hook, or if they are too large to travel in each round.

**What failed.** Each gave values that the layer had never had, which is worse than stale ones.

- The members' mean with a target, on three peers that sent 8 bits. Of 256 variances from 0.01 to 130, the idle peer saved 38 as negative.
- The mean without a target. It broke [pointers](a-float-pointer-is-averaged.md), [sums with their counts](a-count-named-weight-stays-stale.md), and [what a hook moves](a-hooks-buffer-is-saved-one-step-behind.md).
- [One of several workers' values, to 20 bits](a-copy-lacks-what-moved-before-a-restart.md). To send them exactly takes a longer vector, which older releases would refuse.

**Cost of giving up the means.** With two workers and two followers of a home-made norm layer, the workers died. A newcomer then evaluated to a loss of 34.5, where the means had given 0.004.
The means stay out all the same: they broke states that had been right, and stale statistics mend with some batches in training mode.

**Fix.** Such a model is declined. The seal notes every small buffer that is no norm layer's statistic after each load and update, and a change without one of the weights is an error that names the buffer and the remedies.
That shows only after a forward pass, but before any gradient counts. The copies are deleted. A run that was begun with room for them fills it with zeros.

**Cost.** Spectral norm, live observers of quantisation and home-made statistics need `persistent=False` or a frozen layer. The first changes the recipe, so it takes a new run.

**Tests.** Python: `test_a_buffer_that_a_forward_pass_moves_is_declined_before_a_gradient_counts`, `test_but_not_after_a_remedy` and `test_a_run_that_was_begun_with_other_room_goes_on`.
