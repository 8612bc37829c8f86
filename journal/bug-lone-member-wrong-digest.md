# A lone member with bad memory commits a wrong digest

**Open.** WRONG

**How it shows.** If a step has one member, whatever digest it reports goes into the receipt.

**Cause.** No other machine has the bytes.

**What is fixed.** A guest that has reduced the whole vector has the result too, and its digest must now agree: `TestALoneMembersDigestIsHeldAgainstItsGuests`.

So must that of a dropped seat's peer, which now [attends](../docs/protocol.md#attendants) a lone member's round: `TestALoneLiarsAverageIsNotCommittedWithoutABound`.

**What is not.** Without either there is no second word. The hand-in's name cannot stand in for it, as a mean turns -0 into 0, and with a target the name is random.
And the same memory can spoil the gradient before it is handed in, which no check could tell from a sound one. `TestALoneMembersWrongDigestIsNotCommitted` is expected to fail.
