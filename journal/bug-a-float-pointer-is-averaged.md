# An idle peer saved the mean of an index that is kept as a float

**Fixed.** CRASH

**Found by** a tester of [the fix for integer pointers](bug-a-mean-of-pointers-is-saved.md), on real processes.

**How it showed.** A home-made layer keeps a ring's pointer in a buffer of floats. An idle peer saved the members' mean of it, which the layer never has, and a trainer that loaded that state crashed.

**Cause.** [The fix for stale statistics](bug-home-made-statistics-are-stale.md) took every float for a quantity that has a mean. That fix caused this bug.

**Fix.** No mean is taken. Only the last step's lightest worker sends its buffers: all that it has moved since its load, or none.
A mark's average is the senders' share of the weight. If that is below the two lightest workers' share, one has sent, and others keep its copy. Otherwise they keep what they had.
Values are sent with 20 bits, which an average gives back exactly. A buffer of whole numbers that would lose a bit is not sent.

**Tests.** Python: `test_an_idle_peer_saves_no_pointer_that_the_layer_never_has`, and the two after it.

**Cost.** The vector is as before, so both releases can share a run. But [more peers save their own, stale buffers](bug-idle-peers-own-buffers-are-taken.md): in a stage of over 256 peers, whose receipts are excerpts; beside older workers, which all send; and if any layer moves a buffer that cannot travel.

**What failed.** To undo the means would have brought back stale statistics in every run, as of spectral norm, which is worse.
