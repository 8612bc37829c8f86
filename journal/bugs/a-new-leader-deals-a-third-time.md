# A new leader deals a microbatch a third time

**Open.** MINOR

**Found by** [the audit](../226-checking-editions.md): `repeats-anew` on a086e717, step 15.

**How it shows.** A peer dies, and its microbatches are dealt again. Then another dies, and the leader too. Its successor deals 30 of the step's 90 a third time,
though [they are to be dealt again once at most](../../docs/protocol.md#microbatches). Each counted once in every stage, so it costs only time. Under one leader the step would have gone without them.

**Cause.** Only the dealer knows what it has dealt again, and the census does not ask the peers.

**What failed.** Nothing was built. The audit's rule was eased for it, and made strict again.

**Test.** `TestANewLeaderDealsNoMicrobatchAThirdTime` is expected to fail.
