# A pause soon after an edition deleted the step before it

**Fixed.** LOSS

**Found by** a model testing checkpoints from outside.

**How it showed.** With no archive and checkpoints of steps 16, 20 (the edition's), 32 and 37 (a pause), every volunteer deleted 20, and `rewind` could not reach it.

**Cause.** It was listed for keeping only once it was older than all the others, and above those only the newest and the regular ones are.

**Fix.** It is listed whenever it is not among the others.

**Test.** `TestAPauseSoonAfterAnEditionDoesNotCostTheStepBeforeIt`.

**Cost.** None.
