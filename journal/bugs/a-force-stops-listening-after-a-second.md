# A forced start stopped listening after a second

**Fixed.** LOSS

**Found** by a model testing `recover` from outside.

**It showed** when `SWARMWEAVE_FORCE` stayed set, the disk went back to an image from before the volunteers joined, and they called after 4 s. All 20 steps were given up, though the manual allows them 6 s.

**Cause.** [The hearing](../1171-late-witnesses.md#a-force-from-before-the-image) ended once all of the image's plan had called. That plan may have none of those who know of a later pardon.

**Fix.** It ends early only if it has heard of such a pardon.

**Test.** `TestAForceListensToTheEndThoughItsDiskMissesNobody`.

**Cost.** A force that acts always takes 6 s. It took 1 s if nobody was missing.
