# A returner whose first weights gave way copies a lone replica's state

**Open.** WRONG

**Found by** the simulator's sweep: `beginning` 8160034962 and 8160036607.

**How it shows.** A peer's first weights are named, and it is away before step 1. Another's take their place. That one trains alone, and skips step 1.
The returner loads its wrong state, of step 2 or 6, though the named first weights are still on that replica's disk. The copy is marked as [one replica's word](bug-lone-replica-is-believed.md).

**Cause.** In both seeds the returner's advice offers two states: the lone replica's, and for step 0 the returner's own, which gave way. `checkpoint.Cheapest` rightly passes that one over, so only the copy is left.
In 8160036607 one advice did offer the named weights, and the returner chose them, but the next offered its own again. Why the leader offers those was not traced.
The judge's "true weights of step 0" are the ones that gave way. It is right all the same that there was a state to recompute from.

**What failed.** No fix has been tried.

**What could be tried.** Offering for step 0 only the weights that the ledger names.

**Test.** `TestAReturnerWhoseFirstWeightsGaveWayRecomputesFromTheNamedOnes`, marked as expected to fail.
