# A death in the upload aborted a long step

**Fixed.** PROMISE

**Found by** a model testing the core from outside.

**How it showed.** Three workers computed for 30 s each, under a deadline of 5 s. One died as it uploaded. The others began on its microbatches, and the step aborted in every stage before they were done.

**Cause.** The round's clock ran on through the repair, which no deadline is chosen for.

**Fix.** [The round is called off, and another begins when the repair is in](../1130-calling-a-round-off.md).

**Tests.** `TestALateRepairCallsItsRoundOff`, `TestTheRoundAfterACallOffEndsByItsOwnHardEnd`, `TestAStragglerStaysOutOfTheRoundAfterACallOff`, and in the simulator `TestNoFaultInTheUploadAbortsALongStep`.

**Cost.** A stage may have four rounds in one step, each with its own hard end.
