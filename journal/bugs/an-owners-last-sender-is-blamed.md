# The last sender to a slow owner was dropped in its place

**Fixed.** PROMISE

**Found by** the simulator's sweep: `averaging` 52242.

**How it showed.** In a stage of three with a deadline of 4 s, one owner's downlink fell. It took one sender's parts just in time, and none of the other's. That one was dropped, and the step aborted.

**Cause.** A member that alone has parts left is taken for the straggler, as the others have shown that the owners work. The other sender counted as such proof, though it had lagged too until a moment before.

**Fix.** One that has lagged in the last 2 s is no proof. The owner is then relieved first.

**Tests.** `TestAnOwnerThatTakesItsSendersInTurnCostsTheLastNothing`, and the seed.

**Cost.** If two members lag and only one catches up, an owner may lose its slices for nothing.
