# After a rewind to step 0, a given-up export was still published

**Fixed.** PROMISE

**Found by** a model testing archives from outside.

**How it showed.** The command ran on for over 20 s after the rewind.

**Cause.** With no model left, the schedule did not ask the ledger about its last export.

**Fix.** It asks at every change, also to no model.

**Test.** `TestARewindThatLeavesNoModelEndsThePublishing`.

**Cost.** None.
