# A running statistic that had overflowed was saved, and stayed for ever

**Fixed.** WRONG

**Found by** a tester of the clients, by reading. A test then showed it.

**How it showed.** One batch made a variance infinite. No later batch can mend that, and the state was saved with it. In evaluation that channel is constant.

**Cause.** Only NaN was looked for.

**Fix.** In torch's norm layers, [the estimate](idle-peers-statistics-are-taken.md) takes the place of statistics that are not finite, in a save and at the next hand-in. Other buffers may be infinite on purpose, as a minimum is at first.

**What lost.** To load the state again, as for a NaN, would leave the weights unsaved while a layer keeps overflowing.

**Test.** Python: `test_a_statistic_that_has_overflowed_is_neither_saved_nor_kept`.

**Cost.** None beyond that estimate's.
