# A restart before the first save deleted results

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

It is the same bug as [restart-prunes-unsaved-results](restart-prunes-unsaved-results.md), which has the cause, the fix and the test.

**Attacked** by somebody else: the fix was read for kills, full disks and older folders, and its first proof passes.
