# A stage whose trainers were gone before the first step held the run up for ever

**Fixed.** HANG

**Found by** the simulator: `swarmweave lab sim --seed 9250032 --story hangs`.

**How it showed.** Both trainers of one stage died before step 1, and their peers lived on. The other stage had two trainers. No step ever opened.

**Cause.** The leader found the two off work after 20 s, as in any later step. But before a run has begun, only an arrival, a departure or a rehearsal called for a plan.

**Fix.** A change in who is off work calls for one too. The stage gets a trainer 20 s after the first has asked for step 1, or after one deadline if that is longer.

**Test.** `TestAStageWhoseTrainersAreGoneBeforeTheFirstStepIsGivenOthers`.

**Cost.** If all scripts of one stage take that much longer to start than another stage's, a peer may be moved for nothing.
