# A rollback was offered while the last holder was back and about to go on

**Fixed.** LOSS

**Found by** the simulator's sweep: `disks` 930013 `--heavy`.

**How it showed.** All volunteers but one lose their disks, and that one sleeps until it has lost its seat. Five seconds after its return, the organiser is still offered a rollback, and gives up 17 steps that its next hand-in would have saved.

**Cause.** A trainer that claims a later step has two deadlines to have it vouched for. They were counted from the start of the stall, or from when the silent lost their seats.

**Fix.** They are counted from the claim, for the first four claims of a stall.

**Tests.** `TestNoRollbackIsOfferedWhileAReturnerIsBringingItsState`, `TestTheLastHolderOfAStalledStageIsGivenTimeWhenItWakes`.

**Cost.** A key that lies can put a rollback off by eight deadlines more.
