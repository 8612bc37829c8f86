# A returner whose first weights gave way copied a lone replica's state

**Fixed.** WRONG

**Found by** the simulator's sweep: `beginning` 8160034962, 8160036607 and 8160072022.

**How it showed.** A peer's first weights were named, and it was away before step 1. Another's took their place. That one trained alone, and skipped step 1.
The returner loaded its wrong state, of step 2 or 6, though the named first weights were still on that replica's disk.

**Cause.** The conductor does not read which first weights the ledger names. It offered those that the peer's last report took for them, and the returner's report still named its own.
Once the ledger had corrected the returner, its advice held no other way than the copy. For the same reason the lone replica could be told that the named weights were spare.

**Fix.** Beside one replica's word, a peer is offered all weights of step 0, up to five, and chooses by the ledger. Their holders keep them. A peer that has not heard that the first weights are fixed asks again before it fetches such a word.

**Tests.** `TestAReturnerWhoseFirstWeightsGaveWayRecomputesFromTheNamedOnes`, `TestAllWeightsThatMayBeTheFirstAreOfferedAndKeptBesideOneReplicasWord`, `TestAReturnerAsksForTheFirstWeightsAgainBeforeItTakesOneReplicasWord`.

**Cost.** One more call to the ledger. Weights that gave way can stay on a disk for as long as the named ones, 96 steps at most.
