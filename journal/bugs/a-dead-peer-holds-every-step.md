# One dead peer held every step of a pipeline for 5 s

**Fixed.** PROMISE

**How it showed.** After a kill, steps of 0.3 s took 5, for as long as the peer kept its seat.

**Found by** a model testing the ready trainer from outside.

**Cause.** A step stays open while a quiet peer may turn out to have taken microbatches along. That included one which had died before the step began.

**Fix.** Only a peer that may have had some of this step's is waited for.

**Test.** `TestAPeerThatDiedBeforeAStepDoesNotHoldItOpen`.
