# An idle peer saved the members' mean of a pointer

**Fixed.** CRASH

**Found by** a tester of [the fix for home-made statistics](home-made-statistics-are-stale.md), which caused it.

**How it showed.** Two workers had the pointer of a ring buffer at 8 and 16. An idle peer saved 13, and a trainer that loaded its state wrote past the ring's end.

**Cause.** Any buffer of one element was taken for a quantity.

**Fix.** Only floats are averaged.

**Tests.** Python: `test_an_idle_peer_saves_no_pointer_that_the_layer_never_has`.

**Cost.** [An idle peer's counters are stale](idle-peers-own-buffers-are-taken.md).

**What failed.** Nothing.
