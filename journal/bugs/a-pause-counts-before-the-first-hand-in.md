# A leader's pause counted against a stage that had yet to hand in

**Fixed.** PROMISE

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** In a pipeline, a leader that had been paused for longer than the deadline aborted a step as soon as it woke, 2.3 s after the first hand-in (`lab sim --story disks --seed 5100181`, which later changes retell).

**Cause.** If nobody hands in, a round's clock is started from the end of its microbatches. That moment was not put off by the pause, as a clock that runs is.

**Fix.** It is now.

**Test.** `TestALeadersPauseDoesNotUseUpTheWaitForAFirstHandIn`.

**Cost.** None.
