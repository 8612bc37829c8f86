# A step without weight blamed a sound member for its download

**Fixed.** MINOR

**Found by** a tester of [the fix that holds such a step open](an-empty-hand-in-aborts-every-step.md), which caused it.

**How it showed.** While the other trainers hung, a member with a weight of 0 was dropped as too slow. The step aborted as "every peer was dropped", and not with the true reason.

**Cause.** Downloads were watched from half the deadline on, though no result could exist.

**Fix.** None is watched while a step has no weight.

**Tests.** `TestAMemberIsNotBlamedForItsDownloadInAStepWithoutWeight`.

**Cost.** None.

**What failed.** Nothing.
