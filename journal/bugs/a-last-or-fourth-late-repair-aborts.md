# A loss in a round's last second, or a fourth late repair, aborts the step

**Open.** MINOR

**Found by** the design of [calling a round off](../1130-calling-a-round-off.md#what-is-left).

**How it shows.** The step aborts, as "microbatches that were lost late in the round had not been computed again by the hard end". Nothing is lost.

**Cause.** Only a stored fence calls a round off, and one in the last second comes too late. And a stage has three call-offs in a step, so that failing workers cannot hold it for ever.

**Fix.** None yet. A longer deadline makes both rarer.

**Test.** `TestAFourthLateRepairCostsNoStep`, marked as expected to fail. `TestThreeLateRepairsCostNoStep` is its control.
The last second has no test: a scripted round that got so far aborted without the loss too.
