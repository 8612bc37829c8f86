# First weights that had given way passed for a way to the last step

**Fixed.** HANG

**Found by** the simulator: `states` 950000243, `states --guard` 960009173.

**How it showed.** A volunteer's first weights gave way to others, whose copies then [all rotted](rotten-first-weights-leave-one-machines-word.md). Joiners and the archive's script were stuck for good, and `status` showed no stall and offered no `rollback --accept`.

**Cause.** The old file kept its label, so the volunteer reported a span from step 0 that nobody could use. Deletions and goodbyes go by such spans too, though no seed showed a loss from it.

**Fix.** A file of step 0 loses its label once the advice names another.

**Test.** `TestFirstWeightsThatHaveGivenWayHideNoStall`.

**Cost.** None.
