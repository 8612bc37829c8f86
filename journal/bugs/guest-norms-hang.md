# A guest could keep a round with a bound on norms open for ever

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**How it showed.** A guest restarted after the members had the result, and could never measure its parts again. The round was open at twice its hard end.

**Cause.** The wait for its norms had no bound, and came after the round's own check of the hard end.

**Fix.** That wait lasts 2 s at most. And the last thing that every decision does is to abort a round that is still open at its hard end, whatever is pending.

**Test.** `TestAGuestThatNeverReportsItsNormsHoldsNoRoundUp`.

**Cost.** Parts in a late guest's slices go unmeasured. The bound on the average holds.
