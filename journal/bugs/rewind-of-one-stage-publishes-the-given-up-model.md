# The schedule overlooked a rewind of any stage but the first

**Fixed.** WRONG

**Found by** a model testing the operator's tools from outside.

**How it showed.** After `rewind --stage 1`, a pending publication sent the model that was given up.

**Cause.** Only stage 0's rollbacks were looked at.

**Fix.** Each entry keeps every stage's step, and all are looked at.

**Tests.** `TestARewindOfAnyStageGivesAnExportUp`.

**Cost.** None.
