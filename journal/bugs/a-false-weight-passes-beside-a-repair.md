# Beside a repair, a false weight passes the stages' check

**Open.** A wrong answer.

**Found by** reading [the fix for random masks](a-random-mask-aborts-a-repaired-step.md), whose cost it is.

**How it shows.** A worker of the last stage is fenced, or losses are computed again. One stage's script weighs its batch wrongly, and the step commits where it should abort.
With one of the last stage's two workers fenced, a factor of two passes, in a model that draws nothing.

**Cause.** `Receipt.Check` lets the stages' weights differ by three times the mean for each such microbatch, as a mask may have been drawn anew. It has only totals, so it cannot tell in which microbatches they differ.

**Fix.** None yet. The stages could compare the weights of the other microbatches exactly.

**Test.** `TestAFalseWeightDoesNotCommitBesideAFencedWorkerOfTheLastStage`, marked as expected to fail.
