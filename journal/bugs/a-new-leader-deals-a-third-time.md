# A new leader deals a microbatch a third time

**Fixed.** MINOR

**Found by** [the audit](../226-checking-editions.md): `repeats-anew` on a086e717, step 15.

**How it shows.** A peer dies, and its microbatches are dealt again. Then another dies, and the leader too. Its successor deals 30 of the step's 90 a third time,
though [they are to be dealt again once at most](../../docs/protocol.md#microbatches). Each counted once in every stage, so it costs only time. Under one leader the step would have gone without them.

**Cause.** Only the dealer knows what it has dealt again, and the census does not ask the peers.

**Fix.** A repeat is marked as one on its way, and each peer's answer to a census lists those that it has seen. One that only the dead have seen can still be dealt once more.

**Cost.** Up to 9 bytes in each frame of a repeat. Repeats need at most 62 stages, where it was 63.

**Test.** `TestANewLeaderDealsNoMicrobatchAThirdTime`.
