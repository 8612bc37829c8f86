# The groups' means broke the bound on the noise

**Fixed.** WRONG

**Found by** a model testing the core from outside.

**How it showed.** With `--noise 0.05` and two groups whose means nearly cancel, steps committed with a noise of 12.

**Cause.** Means are coded at a rate of 7, and their error was taken to be like the result's.

**Fix.** Owners tell that error for each chunk, and no step commits until all chunks are told. If it is large, the result goes lossless, and the means with it.

**Test.** `TestTheErrorOfTheGroupsMeansCountsTowardsTheNoise`.

**Cost.** An owner reads each mean once more, and its reports grow by a bit for each chunk. If all owners of a chunk die untold, the round is retried.
