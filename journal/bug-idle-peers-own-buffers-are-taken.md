# An idle peer's statistics of a home-made layer are taken if no worker has saved that step

**Open.** WRONG

**Found by** the author of [the fix for norm layers](bug-idle-peers-statistics-are-taken.md), by reading. A test then showed it.

**How it shows.** A layer keeps a running mean in a buffer of its own. An idle peer saves that as it loaded it, and its state is taken if there is no worker's.

**Cause.** Such buffers do not follow from the results. An idle peer has [an exact copy](bug-home-made-statistics-are-stale.md) only from a step with one worker, in a run without a target.
And it has none if any such buffer is of integers, is named as a weight or a bias, changes in float64 or in a hook, or if they are too large to travel in each round.

**What failed.** Each gave values that the layer had never had, which is worse than stale ones.

- The members' mean with a target, on three peers that sent 8 bits. Of 256 variances from 0.01 to 130, the idle peer saved 38 as negative.
- The mean without a target. It broke [pointers](bug-a-float-pointer-is-averaged.md), [sums with their counts](bug-a-count-named-weight-stays-stale.md), and [what a hook moves](bug-a-hooks-buffer-is-saved-one-step-behind.md).
- [One of several workers' values, to 20 bits](bug-a-copy-lacks-what-moved-before-a-restart.md). To send them exactly takes a longer vector, which older releases would refuse.

**Cost of giving up the means.** With two workers and two followers of a home-made norm layer, the workers died. A newcomer then evaluated to a loss of 34.5, where the means had given 0.004.
The means stay out all the same: they broke states that had been right, and stale statistics mend with some batches in training mode.

**Test.** Python: the cases `target` and `integer` of `test_an_idle_peer_saves_the_workers_statistics_of_a_home_made_layer`, and `test_an_idle_peer_saves_the_buffers_of_one_of_several_workers`, marked as expected to fail.
