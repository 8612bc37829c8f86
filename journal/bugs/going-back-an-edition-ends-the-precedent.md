# Going back an edition ended the precedent

**Fixed.** WRONG

**Found by** a model testing the core from outside.

**How it showed.** After `set --edition` to an earlier one and a restart of the sound script, a bent trainer trained the stage alone.

**Cause.** The jury kept no precedent below the highest edition that it had seen.

**Fix.** The leader tells it the run's edition.

**Test.** `TestAnEditionThatTheRunGoesBackToHasAPrecedent`.

**Cost.** A local read of the ledger for each probe.
