# A hand-in on first weights could crash a peer that had no seat

**Fixed.** CRASH

**Found by** writing a request's phases down in a row, for [the peer's core](../520-one-core-for-the-peer.md). No run is known to have met it.

**How it would show.** A trainer has its stage's first weights, and hands in step 1 to a peer that still waits for a seat. That step has been aborted. The peer dies of a nil pointer.

**Cause.** An abort ends the wait for a seat, so that the trainer can be told. But the check of first weights came next, and reads the schedule. Only the phase after it waited for one.

**Fix.** The two phases have changed places, and are now in the order that a request for microbatches always had.

**Test.** `TestAHandInOnFirstWeightsWaitsForASeatThoughItsStepWasAborted`.

**Cost.** None.
