# A slow schedule stopped the fastest trainer

**Fixed.** CRASH

**Found by** a model testing the reworked probe from outside.

**How it showed.** A model faded in by 0.1% a step. The fastest of three honest trainers ended with `FalseGradient` in step 36.

**Cause.** Each of its answers was like its last, so it kept step 1 among its steps, and the others' answers of step 1 convicted it.

**Fix.** Only the steps since a trainer last worked count against it. So the others are asked again.

**Test.** `TestAnswersThatDriftOutvoteNobodyWhoAnswersMoreOften`.

**Cost.** A trainer that drifts alone is benched as soon, and stops a few steps later.
