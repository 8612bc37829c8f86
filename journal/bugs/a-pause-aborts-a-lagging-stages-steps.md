# A short pause aborts a lagging stage's steps

**Open.** PROMISE

**Found by** a model testing from outside.

**How it shows.** With a plan waiting, a pause of 5 s of the stage's two peers aborted 59 steps, under a deadline of 30 s. `mayTrain` waits only for peers with a state.

**Not tried yet.** Wait for a silent peer while it has its seat.

**Test.** `TestAShortPauseAbortsNoStepOfALaggingStage` is expected to fail.
