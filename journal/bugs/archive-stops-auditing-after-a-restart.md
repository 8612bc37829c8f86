# An archive that was restarted as it caught up stopped auditing

**Fixed.** PROMISE

**Found by** a model testing the model's state from outside.

**How it showed.** It had recomputed 100 of 130 missed steps when it was restarted, and then had to trust the volunteers' checkpoint.

**Cause.** Results were held back only from the step in its script's memory. With two archives, one of them counted.

**Fix.** They are held back from each archive's last save or checkpoint. It keeps that save, and may also go on from a checkpoint that it has audited.

**Test.** `TestResultsAreHeldBackFromWhatAnArchiveHasSavedAndNotFromWhatItsScriptRemembers`, `TestResultsAreHeldBackForEachOfTwoArchives`.

**Cost.** They stay longer, within the same 1,000 steps and 2 GiB.
