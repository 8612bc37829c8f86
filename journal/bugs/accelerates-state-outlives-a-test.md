# A test of accumulation depended on the tests before it

**Fixed.** FLAKY

**Found by** a run of the suite: `test_accelerate_accumulates_before_it_steps` made 8 steps and not 2. Alone it passes.

**Cause**, by reading. accelerate keeps its `GradientState` for the whole process. While a loader that an earlier test left at its last batch is alive, every microbatch steps.

**Fix.** The test clears that state first. Its assertions are as they were.
