# In a stopped run the rollback never came, and nobody saved

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**Cause.** No receipt was stored under a halted plan, and a trainer was asked to save only at the stage's last step.

**Fix.** A rollback is stored in a paused or stopped run too. A trainer also saves the last step that an archive has, so the export gets that far with no rollback.

**Tests.** `TestOnlyTheOrganisersWordGivesUpTheStepsOfSilentPeers`, `TestATrainerSavesTheLastStepThatAnArchiveHas`.

**Attacked** by somebody else, by reading only: the organiser's word across stalls and leaders, and saves in a tie. Nothing was found.
