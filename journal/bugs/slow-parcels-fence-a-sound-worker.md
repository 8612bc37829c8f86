# With parcels of 20 s, a sound worker is fenced

**Open.** MINOR

**Found by** `TestNoTimeUpToHalfTheDeadlineCostsAFenceOrAStep` with `-seeds 1000`, which fails for it in one case.

**How it shows.** With overlap and four workers a stage, all uplinks become so slow that a parcel takes 20 s. Workers are fenced though all are equally slow, and [the step takes longer](../1110-one-clock.md#what-is-left). It commits.

**Cause.** A worker that has handed in, and still has parcels to send, is taken for slower than a repair.

**Fix.** None yet. Counting a half-sent parcel as half only moved the failure to parcels of 12 s.

**Test.** `TestParcelsOfTwentySecondsFenceNobody`, marked as expected to fail.
