# A liar could taint the first gradient of a follower with frozen batch norm

**Fixed.** WRONG

**Found by** the author of [the fix for followers' statistics](a-followers-batch-norm-stays-untrained.md), which caused it. A test then showed it.

**How it showed.** A member sent statistics for a layer that everybody had frozen. A follower's model got them, and its next gradient was computed with them, and counted.

**Cause.** That a layer is frozen shows only after a batch, and its own statistics came back only after the hand-in.

**Fix.** The earlier fix is kept. If a layer has the estimate and a batch has not moved it, it gets its own back at once, and that batch weighs 0.

**Tests.** Python: `test_nor_does_a_gradient_count_that_a_follower_took_with_them`.

**Cost.** One batch of such a follower, or its local steps of one round, each time that it computes again. So it is too if that batch skips a layer which others train.

**What failed.** Nothing.
