# With a target, an idle peer's statistics of a home-made layer are taken if no worker has saved that step

**Open.** WRONG

**Found by** the author of [the fix for norm layers](bug-idle-peers-statistics-are-taken.md), by reading. A test then showed it.

**How it shows.** A layer keeps a running mean in a buffer of its own. In a run with a target, an idle peer saves that as it loaded it, and its state is taken if there is no worker's.
So it is in any run if such a layer has a buffer of integers, or one that is named as a weight or a bias, or that both batches and a hook move, or counts past a million in floats, and if such buffers are too large to travel in each round. And so it is in a stage of over 256 peers, and while a worker of an older release sends its buffers too.

**Cause.** [A worker's copy](bug-a-float-pointer-is-averaged.md) is taken only of floats, from a result that is not coded, and if the receipt proves that it is one worker's.

**What failed.** The members' mean, with a target, on three peers that sent 8 bits. Of 256 variances from 0.01 to 130, the idle peer saved 38 as negative, so its model gave NaN. Stale values are at least ones that the layer has had.
The norm layers' remedy needs to know which buffer is a variance. An integer may be an index, [whose mean is none](bug-a-mean-of-pointers-is-saved.md).

**Test.** Python: the cases `target` and `integer` of `test_an_idle_peer_saves_the_workers_statistics_of_a_home_made_layer`, marked as expected to fail.
