# A copy of the faulty weights won a tie

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

**Cause.** Any snapshot with a sketch had a vote.

**Fix.** For a disputed state only the tie's parties and late members vote, and snapshots that were computed from a state which the peer gave and no tie has voided.

**Test.** `TestACopyOfOneSidesSnapshotWinsNoTie`.

**Attacked** by somebody else: [a restart forgot that a state is a copy](restart-makes-a-copy-a-witness.md).
