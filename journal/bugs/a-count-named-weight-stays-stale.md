# An idle peer saved a fresh sum beside a stale count that was named as a weight

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A layer's float count was called `total_weight`. Loaded from an idle peer's state, it centred data near 10 at 1,522.

**Cause.** A buffer with such a name does not travel, but the others did. [The fix for integers](a-fresh-sum-is-saved-with-a-stale-count.md) knew only one reason for that.

**Fix.** [A worker sends all its buffers, or none](a-float-pointer-is-averaged.md), whatever keeps one from travelling.

**Tests.** Python: `test_nor_some_of_a_workers_buffers_without_one_that_cannot_travel`.

**Cost.** Such a model's buffers are [stale together](idle-peers-own-buffers-are-taken.md).

**What failed.** Nothing.
