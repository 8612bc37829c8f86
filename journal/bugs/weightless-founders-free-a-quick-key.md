# After the others' weights of 0 in step 1, a quick key commits alone

**Fixed.** WRONG

**Found by** a model testing NaNs from outside. It is what remains of [a wider bug](a-weight-of-zero-frees-a-quick-key.md).

**Cause.** A founder without weight passes for a mere helper, and has no vote. If it then misses every deadline, it never gets one.

**Fix.** Every peer with a trainer before the first commit votes. That was once taken back, as both `TestNothingOfTheSteps…ComesBack` failed, but they only met the abort that one founder of three must cost.
A late weight after a weight of 0 no longer gives a vote, or slow newcomers could stop a run.
A model testing that found that two such founders made up the quorum of one trainer in three. So one that has never had a weight abstains in a step in which it hands in none.

**Tests.** `TestAFirstStepWithoutTheOthersWeightsFreesNoQuickKey`, `TestAFounderThatHasNeverHadAWeightMakesUpNoQuorum`, `TestALateWeightAfterWeightsOfZeroGivesNoVote`.

**Cost.** A helper with a trainer and no weight votes in a run's first eight steps, so its death can cost an abort.
