# A short pause aborts a lagging stage's steps

**Fixed.** PROMISE

**Found by** a model testing from outside.

**How it showed.** With a plan waiting, a pause of 5 s of the stage's two peers aborted 59 steps, under a deadline of 30 s.

**Cause.** A stage whose peers had been silent for 3 s skipped to any newer plan, unless they had saved a state.

**Fix.** It [skips](../365-steps-that-nobody-has-begun.md) only after a deadline of silence, or 30 s if that is longer, and only if another peer waits to take it over.

**Tests.** `TestAShortPauseAbortsNoStepOfALaggingStage`, `TestALaggingStageWaitsADeadlineForItsSilentPeersAndIsThenTakenOver`.

**Cost.** A lagging stage that has died stands still for that long.
