# One flipped bit in an owner's memory committed

**Fixed.** WRONG

**Found** by a model reading the all-reduce, with a test of its core. K44 and W1 are the second half.

**It showed** when one read of a part or a mean was spoilt after its checksum had been checked. All members got the same wrong bytes, so 19 or 20 results of 20 would commit. And while any member was silent, a lie in an owner's only drawn chunk passed the sums.

**Cause.** Only a stage's lone member computed a chunk twice. The sums skipped each owner's worst chunk, as that might be all a silent member's.

**Fix.** An owner computes each group's mean and each chunk of the result twice. It passes on no chunk that differs, as it might die before it could report that, and the attempt is retried. The sums skip no chunk, and incomplete ones mute nothing. The checks on liars are still samples.

**Test.** `TestNoBitThatFlipsInAnOwnersMemoryChangesTheResult` spoils each read in turn: 17 gave a wrong result before. `TestASilentMemberHidesNoLieInAnOwnersOnlyChunk`.

**Cost.** Twice the reducing and coding at owners, which was not timed. A drawn chunk that is mostly a silent member's costs a retry, or aborts a late step.
