# A lagging stage that is down to one peer gets no other, and dies with it

**Fixed.** LOSS

**Found by** a model testing [the new rule for lagging stages](../365-steps-that-nobody-has-begun.md) from outside. No release had it.

**How it showed.** In a run without an archive, three of a lagging stage's four peers left. The last trained alone for 50 s, its disk died, and all 118 steps were gone.

**Cause.** So that the stage would skip no step, nobody was moved there.

**Fix.** That part of the rule is undone, and so [the skip](lagging-stage-skips-steps.md) is open again.

**Test.** `TestTheLastPeerOfALaggingStageIsGivenOthersIfNoNewcomerComes`.
