# After the others' weights of 0 in step 1, a quick key commits alone

**Open.** WRONG

**Found by** a model testing NaNs from outside. It is what remains of [a wider bug](a-weight-of-zero-frees-a-quick-key.md).

**Cause.** A founder without weight passes for a mere helper, and has no vote. If it then misses every deadline, it never gets one.

**What was tried.** eebc2fd6 gave every founder a vote, and ended this. But a dead helper then counted too: one trainer of two could not go on alone after a restore without an abort, and both `TestNothingOfTheSteps…ComesBack` tests failed.

**Left to try.** Let such a founder vote only while it is heard.

**Test**, marked as expected to fail: `TestAFirstStepWithoutTheOthersWeightsFreesNoQuickKey`.
