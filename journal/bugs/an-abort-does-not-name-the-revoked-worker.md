# An abort did not list the worker whose revocation had caused it

**Fixed.** FLAKY

**Found by** the suite. `TestAPeerThatIsRevokedWhileItsStageWaitsForTheOthersDoesNotCount` then failed 12 times in 30 on starved cores.

**How it showed.** The step rightly aborted, but its receipt had no drop.

**Cause.** A report that came between two ticks had the stage decide, before the roll call had dropped that worker.

**Fix.** The abort waits for that roll call, which costs one tick at most.

**Test.** `TestAnAbortNamesAWorkerThatWasRevokedSinceTheLastTick`.
