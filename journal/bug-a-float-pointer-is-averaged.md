# An idle peer saves the mean of an index that is kept as a float

**Open.** CRASH

**Found by** a tester of [the fix for integer pointers](bug-a-mean-of-pointers-is-saved.md), on real processes.

**How it shows.** A home-made layer keeps a ring's pointer in a buffer of floats. An idle peer saves the members' mean of it, which the layer never has, and a trainer that loads that state crashes.

**Cause.** [The members' mean](bug-home-made-statistics-are-stale.md) takes every float for a statistic. That fix caused this bug.

**What failed.** No fix has been tried. Left to try: no mean for a layer with a changing buffer whose values are all whole, or to undo that fix.

**Test.** Python: the case `float` of `test_an_idle_peer_saves_no_pointer_that_the_layer_never_has`, marked as expected to fail.
