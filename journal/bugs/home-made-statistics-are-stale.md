# Beside a lone worker, an idle peer saved stale statistics of a home-made layer

**Fixed.** WRONG

**Found by** the author of [the fix for norm layers](idle-peers-statistics-are-taken.md), by reading. A test then showed it.

**How it showed.** A layer kept a running mean in a buffer of its own. An idle peer saved that as it had loaded it, and its state was taken if there was no worker's.

**Cause.** Only the statistics of torch's norm layers followed from the results.

**Fix.** A step's only worker sends all such buffers, and an idle peer saves that copy.
So does one that has missed over 8 steps more than it has computed since, if its own batches move any. No running model is changed.

**Tests.** Python: `test_an_idle_peer_saves_the_workers_statistics_of_a_home_made_layer`, and the two after it.

**Cost.** One value in the vector for each of theirs: at most 65,536, or a sixteenth of the trained ones. A liar can choose the statistics that such peers save, as it could those of its own state.

**What failed.** The members' mean, [which no layer may ever have had](a-float-pointer-is-averaged.md). And [it does not work with a target, or with several workers](idle-peers-own-buffers-are-taken.md).
