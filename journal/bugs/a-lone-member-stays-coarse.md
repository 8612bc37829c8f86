# The survivor of two kept coding coarsely

**Fixed.** PROMISE

**Found by** a model testing the core from outside.

**How it showed.** With `--target`, its steps had an error of 9.7%, though its parts crossed no link.

**Cause.** The dead peer's seat counted as one that must be served the result.

**Fix.** Only peers that are there count.

**Test.** `TestTheSurvivorOfTwoLosesNothingToATarget`.

**Cost.** A peer that returns fetches lossless results.
