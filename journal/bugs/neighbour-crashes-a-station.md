# One frame from a member crashed its neighbours in a pipeline

**Fixed.** CRASH

**Found by** the review of `394f3b0`.

**How it showed.** A parcel from a neighbour that had sent no note made the peer panic. A timing of NaN in a note put it out of work until it restarted.

**Cause.** The station believed a neighbour's frames before it knew that one's life, and its figures without a check.

**Fix.** Parcels are taken only from a known life, and a note without one is refused. A timing or a load counts only if its figures are positive and finite.
Three more of the kind were found. A neighbour could have a microbatch that it had kept sent on without its bytes, which would fail an honest trainer.
It could pile up gradients and tickets without limit, by never taking them. And one chunk took the memory of the whole parcel that it claimed to be of.

**Tests.** Those of `internal/pipeline/station/neighbour_test.go`.

**Cost.** A parcel is copied once more as it arrives.

**Attacked** by somebody else: the last sibling now has `TestAChunkTakesNoMemoryForTheParcelThatItClaimsToBeOf`, which fails on the old code. [Lies to the dealer](one-report-ends-every-step.md) still worked.
