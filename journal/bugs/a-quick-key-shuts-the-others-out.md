# One quick key committed alone, if the others computed for longer than the deadline

**Fixed.** WRONG

**Found by** reading, while [the early hand-in](an-empty-hand-in-aborts-every-step.md) was fixed (K43, W5, W33).

**How it showed.** One key handed in a weight as each step opened, and the others missed the deadline. After at most one abort, every step committed with that key alone, even if its witness disputed the result.

**Cause.** The quorum went by the last receipt, and an abort lists no members. A claimed weight could also stand in for numbers.

**Fix.** [A commit needs half of the voters](../312-half-of-the-voters.md), whom receipts carry. Such aborts earn the quick key a hold. A lone member's result aborts if its witness disputes it and no other bears it out.

**Tests.** `TestOneQuickKeyWithAWeightShutsNobodyOut`, `TestHowManyStepsAMissingMajorityCosts`, `TestALoneMembersDisputedResultCommitsOnlyIfAnotherWitnessBearsItOut`, and the simulator's `checkQuorum`.

**Cost.** An idle majority costs eight aborts, not one. A heavy minority no longer commits. A lying witness can abort a lone member's steps, and is named.

**What stays.** One of two is half. A peer that no trainer has used has no vote, until one hands in for step 1, however late. Peers that were silent at an abort, or idle for eight steps, have no vote until they have been members again, so a quick key can keep those out.
