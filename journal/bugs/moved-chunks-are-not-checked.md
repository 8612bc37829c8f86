# An owner's false means were committed in chunks that it was given within the round

**Fixed.** WRONG, SECURITY

**Found by** the lab's `bad-volunteers-48`. [Entry 127](../127-the-lab-for-the-real-job.md#what-it-found-in-the-system) has the run.

**How it showed.** In steps 24 and 26, stage 0 committed a guest's negated means in its first attempt. The guest had none of the first slices, and two ranges in the end.

**Cause.** Members measured no chunk that had changed hands in the attempt, as anybody may send such a result, and its owner might have been framed.
Only the bound on the norm was left, which a wrong sign passes. But rounds with a target are resliced all the time, toward the fast links.

**Fix.** Members sample those chunks too, by their new owner, and report them apart. If most object, that owner's slices go to others and the round takes a new attempt.
No alarm comes of it. Holding them against the owner, or against the sender, would let any member frame one: an honest peer passes on a result that it was sent for such a chunk.

**Test.** `TestFalseMeansInChunksThatChangedHandsAreComputedAgain`, `TestObjectionsToTrueMeansThatChangedHandsCostOneRetry`.

**Cost.** A member decodes about 4 more chunks for each owner that has been given some, or one in 32. A peer that lies only there costs attempts, and is not suspended.
How often honest training raises a false objection in such chunks has not been measured. It would cost one attempt.
