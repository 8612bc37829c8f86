# The doctor moved three times the month's cap

**Fixed.** PROMISE

**Found by** a model testing `volunteer` from outside. With 50 MB, it moved 154.

**Cause.** It used the cap only for its estimate.

**Fix.** It times the link only if that takes under 5% of what is left, and counts it.

**Test.** `TestTheLinkIsTimedOnlyWithinTheCapAndThatCounts`.
