# An owner that was refused and hands in again is scheduled as one that may not own

**Open.** PROMISE

**Found by** the simulator's sweep: `ties` 8160028377.

**How it shows.** A stage's only owner hands in NaNs, is refused by its own peer, and rightly goes on owning. It then hands in sound values for the same step.
The conductor, which has just been replaced and does not know, announces the same slices again, and the judge objects to that owner. The story ends there, so no harm to a result has been seen.

**Cause**, by the story and the code alone. A seat that is dropped for bad input and names a hand-in is read as one that others have refused, by the judge and by a successor (`takeover.go`).
The new schedule seems to name the second hand-in beside the drop for the first. Whether the conductor or the judge should change, and what a successor would do with it, was not traced.

**What failed.** No fix has been tried.

**Test.** `TestARefusedOwnerThatHandsInAgainIsScheduledAsOneThatMayOwn`, marked as expected to fail.
