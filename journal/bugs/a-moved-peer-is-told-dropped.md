# A late hand-in on another stage's state was answered with the new stage's receipt

**Fixed.** PROMISE

**Found by** a tester of the averaging and the pipeline, by reading.

**How it showed.** An `average` whose `state` was of another stage than its peer's, for a step that was over, got `dropped` with that other stage's receipt, and was told to ask for its result. `stale` is promised.

**Cause.** The stages were compared only while the step was open.

**Fix.** The receipt's stage is compared with the state's before any `average` is answered with it.

**Test.** `TestALateHandInOnAnotherStagesStateIsStale`.

**Cost.** None.

**Also.** A later check of the promises, on real processes, saw `wrong_step` where the step was ahead of the new stage's. That is `stale` too now, and the test has both.
Another check, on real processes, found both still so for a hand-in that names a `stage` and no `state`. That is `stale` now as well, and in the test.
