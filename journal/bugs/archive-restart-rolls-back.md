# A restarted archive had the stage rolled back past steps that it held

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** Its first report named only its newest snapshot. The timer had run out meanwhile, so the stage went back there, and the archive deleted the rest.

**Fix.** There is [no timer](away-holders-lose-steps.md). Nor is a rollback offered while an archive that answers is reading its disk, or has not yet got stuck itself.
It sets undone files aside.

**Tests.** `TestNoTimerGivesUpTheStepsOfSilentHolders`, `TestNoRollbackIsOfferedWhileAnArchiveReadsItsDiskOrToAStateThatNobodyHas`, `TestWhatAnArchiveKeeps`.

**Attacked** by somebody else: a new leader [did not know of an archive that was down](unasked-rollback-forgets-holders.md).
