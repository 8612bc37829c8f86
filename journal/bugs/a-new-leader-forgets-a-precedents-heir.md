# A new leader forgets who shared a leaver's answer

**Open.** HANG

**Found by** a model fixing [the same under one leader](a-leavers-answer-stops-a-model-that-follows-the-step.md).

**How it shows.** A stage's last but one trainer leaves, and the model and the leader change before the other has inherited its precedent, which takes up to two minutes. That one then waits, and says so.

**Cause.** Only the precedent is stored. Without the answers that shared it, a changed model looks like a bent joiner.

**Not fixed.** The ledger would have to store those. A second trainer ends the wait, and so does `swarmweave revoke` of the leaver.

`TestTheLastTrainerInheritsALeaversAnswerUnderANewLeader` is expected to fail.
