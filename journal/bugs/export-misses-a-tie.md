# With no coordinator to ask, `export` missed a tie that the archive was off for

**Fixed.** WRONG

**Found by** a reviewer of [the archive's record of ties](export-offline-gives-a-voided-state.md), by reading. The test below then showed it.

**How it showed.** A replica goes wrong while it is alone, and the archive takes its state and stops. Another replica returns and ties with it. All coordinators are shut down, and `export` gave the state that the tie took back.
It missed a revocation in the same way.

**Cause.** The archive's folder was taken for all that there is to know. But it is the same whether or not a tie came after the archive stopped.

**Fix.** If no coordinator answers, `export` refuses a model with a state that the ledger could have taken back: one that no second replica has computed, or whose bytes no second key has shown or [matched in a probe](backup-passes-on-one-word.md).
The error gives three ways on: start a coordinator, `--trust nobody` for the last model that two have borne out, or `--trust archive` for this one.

**Tests.** `TestAnExportWithNoCoordinatorPassesOverAStateThatATieTookBackWhileTheArchiveWasOff`, `TestAnExportWithNoCoordinatorPassesOverAKeyThatWasRevokedWhileTheArchiveWasOff`.

**Cost.** A run with a stage of one [needs a coordinator or that word](an-offline-export-needs-trust.md) to export, with no fault at all. So does one whose replicas save different bytes that are no safetensors files.

**Limits.** A state that a probe has matched is exported though its giver was revoked while the archive was off. It differs from another key's only as [honest replicas may](lying-member-feeds-joiners.md).

**What failed.** A warning, which left the wrong weights in the folder. To fall back on the last agreed model unasked was not built: it may be thousands of steps old, and a script would take it for the run's result.
Nor does the error name the volunteer's ID, since `--trust ID` also takes states that a known tie has taken back.

To want two keys' very bytes refused every model with batch norm, and every run of unlike machines (`TestTwoUnlikeVolunteersAreEnoughForABackupAndForAnExportWithNoCoordinator`).
To pass a stage of one if the archive has seen the run stop would not be safe: `resume` and `revoke` still work then, and leave its folder as it was.
