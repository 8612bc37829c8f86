# A refused edition got in by its own gap

**Fixed.** WRONG

**Found** by a model testing mixtures from outside.

**It showed** when a pipeline had trained beyond a new row of its mixture, and `set --edition` went back to the edition without it. The trainers refused that. After four aborts they took it, and a source gave 12 samples again in 10 steps.

**Cause.** The edition had once trained, so its aborts counted against the data. [Their gap named it](../1170-each-source-skips-its-own.md), and so all the steps since the last gap were counted by its rows.

**Fix.** Aborts count against the data only in the edition of the last commit, or if two workers have refused one microbatch. Either way, that edition's trainers have accepted the place.

**Test.** `TestAnEditionThatComesBackMakesNoGapBeforeItHasTrainedAgain`.

**Cost.** Going back to an edition no longer gets past samples that kill its trainers in its very first step. That was already so of a new edition.
