# An idle peer saved the mean of an index that is kept as a float

**Fixed.** CRASH

**Found by** a tester of [the fix for integer pointers](a-mean-of-pointers-is-saved.md), on real processes.

**How it showed.** A home-made layer keeps a ring's pointer in a buffer of floats. An idle peer saved the members' mean of it, which the layer never has, and a trainer that loaded that state crashed.

**Cause.** [The fix for stale statistics](home-made-statistics-are-stale.md) took every float for a quantity that has a mean. That fix caused this bug.

**Fix.** The means are undone. Only a lone worker's buffers are taken, whose average is an exact copy: all of them, or none.

**Tests.** Python: `test_an_idle_peer_saves_no_pointer_that_the_layer_never_has`.

**Cost.** The vector is as before, so both releases can share a run. But [an idle peer saves its own, stale buffers](idle-peers-own-buffers-are-taken.md) beside several workers, and if any such buffer cannot travel.

**What failed.** To have only the lightest of several workers send, which a receipt can prove. Its values came with 20 bits, and [that was not enough](a-copy-lacks-what-moved-before-a-restart.md).
