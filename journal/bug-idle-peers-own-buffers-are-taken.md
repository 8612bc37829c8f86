# An idle peer's statistics of a home-made layer are taken if no worker has saved that step

**Open.** WRONG

**Found by** the author of [the fix for norm layers](bug-idle-peers-statistics-are-taken.md), by reading. A test then showed it.

**How it shows.** A layer keeps a running mean in a buffer of its own. An idle peer saves that as it loaded it, and its state is taken if there is no worker's.

**Cause.** Only the statistics of torch's norm layers follow from the results.

**Why that fix does not reach it.** It rests on knowing which buffer is a variance, and what a mean's scale is. Of another buffer it is not known whether it must stay positive, or whether an average means anything, as of a maximum or a counter.

**Test.** Python: `test_an_idle_peer_saves_the_workers_statistics_of_a_home_made_layer`, marked as expected to fail.
