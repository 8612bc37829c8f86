# A witness that died or lied left a pipeline's step to its slowest peer

**Fixed.** SECURITY, PROMISE

**Found by** a reviewer of [an earlier fix](liar-swallows-microbatches.md).

**How it showed.** In the pipeline's harness the first stage had two peers, one fifty times as fast as the other. If a peer of the second denied what it got, the step ended with 9 to 44 of 200 microbatches.
If it merely died, the step took up to 89 s in place of 22.

**Cause.** [Counting what a peer owes](liar-swallows-microbatches.md) took every debt for the debtor's fault, and none was ever forgiven. The dealer passed over the quick peer, and over a slow one that owed anything.

**Fix.** Each microbatch that comes through also pays for two that its sender says it no longer has. A peer that holds nothing is dealt one unless it owes the most.
In the same swarms all 200 now finish, in at most 59 s, and a death costs at most 2 s.

**Test.** `TestAWitnessThatDiesOrDeniesDoesNotLeaveTheStepToASlowPeer`.

**Cost.** A liar in the first stage that passes some microbatches on can swallow two for each. A witness that gets most of a sender's can still make a step three times as long.
