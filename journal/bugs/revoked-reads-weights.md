# A revoked key went on reading the organiser's weights, and kept its stage from beginning

**Fixed.** SECURITY, HANG

**Found by** the review of `394f3b0`.

**How it showed.** A key read the file at 250 kB a second, and so kept its stage's one turn, also after it was revoked.

**Cause.** A caller was checked only as its call began. Any key could take the turn, for as long as bytes moved.

**Fix.** Revoking closes all of a key's connections. Keys without a seat in the stage take turns only among themselves. A seat that began over 20 s ago, however often it has begun again, is joined by a second.

**Tests.** outside: `TestAReaderOfWeightsWithoutASeatHoldsNobodyUpAndEndsWhenRevoked`; coordinator: `TestASlowReaderIsJoinedByOneOther`.

**Cost.** A coordinator may send a large file to two seats of a stage at once, and to one other key, so the first can take twice as long if that link is the limit.

**Attacked** by somebody else: its proof was run again beside the other fixes, and passes.
