# After an upgrade, a run's samples began again if a second dataset drew first

**Fixed.** WRONG

**Found by** two models testing upgrades from `6bd6e28e`, on real processes.

**How it showed.** Places 0 to 49 had been dealt. A named dataset got 50 to 59, and the unnamed one 0 to 9 again.

**Cause.** Only the first dataset to draw inherited the older release's count.

**Fix.** The unnamed one is noted with it, and inherits too. The named one still does, as it may be the same data under a new name.

**Test.** `TestTheUnnamedDatasetKeepsAnOlderReleasesCountWhicheverDrawsFirst`.
