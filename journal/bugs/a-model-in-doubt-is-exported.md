# A model in doubt was exported and published

**Fixed.** WRONG

**Found by** a model testing faulty machines from outside.

**How it showed.** After a pause for steps on wrong weights, `--publish` published that model with no word. After the guard's pause, and after an audit that had itself found such steps, `export` gave no warning. While the archive's script lagged, `status` promised an export that was refused.

**Cause.** Each of those had its own list of reasons.

**Fix.** [One function decides](../1050-what-may-leave-the-run.md).

**Tests.** `TestNoModelLeavesTheRunThatHasStepsOfAnUnansweredHarm`, `TestAnAuditThatAgreesStillNotesAStepOnWrongWeights`, and a case each in `TestAModelThatIsDoubtedOrLacksAPromisedAuditIsRefused` and in the archive's part of `status`.
