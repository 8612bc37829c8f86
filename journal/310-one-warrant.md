# 310. One function says whether a step may commit

**Problem.** The conditions were in seven places, and a verdict that waited in the barrier was asked only two of them again (K7).

**Choice.** `warrant.Check` is pure, and takes the evidence of all the stages that are written together. The conductor asks it when a round has a result, at each tick while a verdict waits, and as the receipts leave.
The first run of the simulator's tests after the change broke no seed.

**Left outside.** Sketches, the guard, and the bounds on norms and noise each answer with a drop or a retry, and their evidence is frozen with the verdict. They run just before the first asking.

**The write itself.** No function in the conductor can see a revocation that races with the write. A condition for each member would exceed a transaction's size,
so the ledger reads the revocations from its own copy, and the transaction demands that there is no newer one.

**A wrong guess.** The first test of a quiet keeper passed on the old code too: the keeper was an owner, and a repair had already presumed it gone.
