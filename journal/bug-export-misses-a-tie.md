# With no coordinator to ask, `export` missed a tie that the archive was off for

**Fixed.** WRONG

**Found by** a reviewer of [the archive's record of ties](bug-export-offline-gives-a-voided-state.md), by reading. The test below then showed it.

**How it showed.** A replica goes wrong while it is alone, and the archive takes its state and stops. Another replica returns and ties with it. All coordinators are shut down, and `export` gave the state that the tie took back.
It missed a revocation in the same way.

**Cause.** The archive's folder was taken for all that there is to know. But it is the same whether or not a tie came after the archive stopped.

**Fix.** If no coordinator answers, `export` refuses a model with a state that the ledger could have taken back: one that no second replica has computed, or whose bytes no second key has shown.
The error gives three ways on: start a coordinator, `--trust nobody` for the last model that two have borne out, or `--trust archive` for this one.

**Tests.** `TestAnExportWithNoCoordinatorPassesOverAStateThatATieTookBackWhileTheArchiveWasOff`, `TestAnExportWithNoCoordinatorPassesOverAKeyThatWasRevokedWhileTheArchiveWasOff`.

**Cost.** A run with a stage of one needs a coordinator or that word to export, with no fault at all. So does one whose replicas differ in rounding, as each state is then one key's.

**What failed.** A warning, which left the wrong weights in the folder. To fall back on the last agreed model unasked was not built: it may be thousands of steps old, and a script would take it for the run's result.
Nor does the error name the volunteer's ID, since `--trust ID` also takes states that a known tie has taken back.
