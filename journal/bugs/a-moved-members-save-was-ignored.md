# One key was believed alone, though a member that had been moved had saved the step

**Fixed.** WRONG

**Found by** the simulator (K30): `states --heavy` 530029703, `states --ahead` 610022673.

**How it showed.** Two trained a step, and a plan moved one. After 30 s the other's file became the checkpoint, compared with nobody's.

**Cause.** A peer reported only the saves of its present stage.

**Fix.** It reports all. Beside a single candidate, a moved member is the author, and the other compares. It cannot replay, so [it is tried against two others at most](a-last-checkpoint-misses-its-savers.md).

**Test.** `TestAMovedMembersSaveIsComparedBeforeAnotherIsBelievedAlone`.

**Cost.** None.
