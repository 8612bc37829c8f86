# An idle peer saved the members' sum beside its own stale count

**Fixed.** WRONG

**Found by** a tester of [the fix for integer pointers](a-mean-of-pointers-is-saved.md), which caused it.

**How it showed.** A home-made layer keeps a float sum and an integer count. Loaded from an idle peer's state, it centred data near 10 at 1,522, and steps with a loss of 16,000 committed.

**Cause.** Each buffer was taken to stand alone. The float got the members' mean, and the integer did not.

**Fix.** A layer with a buffer that is not of floats gets no means at all.

**Tests.** Python: `test_an_idle_peer_saves_no_fresh_statistics_beside_a_stale_count`. The pointer's test no longer demands a fresh float beside its integer, which was this bug.

**Cost.** Such a layer's statistics are [stale together](idle-peers-own-buffers-are-taken.md). A sum and a count in different layers [now stay together too](a-float-pointer-is-averaged.md).
