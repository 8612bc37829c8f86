# A new leader skipped the microbatches whose deals were lost with the last

**Fixed.** PROMISE

**Found by** a model testing a pipeline from outside, with a partition of 1.4 s.

**How it showed.** A step committed 37 of 49 microbatches, though nobody was dropped. All stages agreed, and the receipt said so.

**Cause.** A new dealer goes on after the highest number that any peer has had. Lower ones that never arrived were nobody's loss, so no census was taken.

**Fix.** An inherited step owes a census. As for any loss, that needs trainers that send `repeats`.

**Test.** `TestANewLeaderDealsTheMicrobatchesWhoseDealsWereLostWithTheLast`.

**Cost.** Such a step ends a round trip later, or 3 s if a peer cannot answer.
