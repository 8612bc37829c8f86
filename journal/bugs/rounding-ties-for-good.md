# Two honest replicas tied for good by rounding

**Fixed.** HANG

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** After 40 steps without a vouched save, each recomputation added up to more than the tolerance.

**Fix.** Replicas that have just recomputed may differ by one tolerance for each 16 steps of that, up to 8. A long replay is not begun again for so small a gap.

**Test.** `TestReplicasThatHaveRecomputedManyStepsMayDifferByMoreRounding`. The simulator's organiser no longer revokes a replica for its rounding.

**Cost.** In such a step, a fault that small passes for rounding. While nobody saves, every other step may still abort.

**Attacked** by somebody else, by reading, and with stories of ties on new seeds. In a tie with no state on offer, the tolerance is as wide as for a replay from step 0.
