# A slow trainer or link was taken for a dead one

**Fixed.** MINOR

**Found by** models that tested the pipeline from outside, with slow hand-ins, updates, evaluations and passes, slow links, and a pause of a stage's only peer.

**How it showed.** Under a deadline of two minutes, a hand-in of 10 s had every worker fenced, and steps aborted. With overlap, an evaluation of 12 s or an update of 15 had them fenced. One pass of 12 s aborted the step of a client that sends no `alive`.
Where parcels took 10 s, cells went back and forth between sound workers. A stage's only peer that paused for 6 s aborted its step.

**Cause.** Eight timers judged a worker, each by a fixed time. None asked whether anybody else could do the work sooner.

**Fix.** [One clock](../1110-one-clock.md), which does. A neighbour also counts as heard while its connection takes chunks.

**Tests.** `TestNoTimeUpToHalfTheDeadlineCostsAFenceOrAStep`, `TestAHangOrAFallenLineCostsAStepLittle`, `TestAWorkerThatStandsStillIsFencedOnlyIfAnotherIsQuicker` and `TestAWedgedLastWorkerHoldsAStepForADeadline`.
The simulator's judge no longer excuses a step with a fence from its deadline, and allows no early fence in a stage that hangs as a whole.

**Cost.** About 15 bytes in each report. A stage whose last worker has died waits for a plan or the deadline, and not for 3 s. A trainer that sends no `alive` has 7 s beside one other, where it had 5.
