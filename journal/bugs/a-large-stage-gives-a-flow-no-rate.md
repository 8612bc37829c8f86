# In a large stage a flow between two full links got no rate

**Fixed.** PROMISE

**Found by** the simulator's sweep: `averaging` 21381 `--target --large`.

**How it showed.** A member's parts for one owner stood still for seconds, and it was dropped as too slow.

**Cause.** In a stage of over 256, a flow into a full link has a rate of its own, from what the sender's other flows leave of its uplink. Those were counted at what they wanted, which can be more than all of it.

**Fix.** They count only for their part of an overfull uplink.

**Test.** `TestNoFlowOfALargeStageStandsStillBetweenTwoFullLinks`.

**Cost.** Such an uplink is offered a little more.
