# A lone member's checkpoint was exported after a newcomer had computed another state

**Fixed.** WRONG

**Found by** a model reading the code, and then shown on real processes.

**How it showed.** A faulty lone member's last step had an unsettled checkpoint. A newcomer replayed that step and differed. `status` said so, and `export` still gave the member's weights with exit 0.
If the member had gone, nobody even compared the two.

**Cause.** Only a better record could take one's place, and a disagreement writes none.

**Fix.** The leader deletes that record from the ledger, once disks that stay have another way to its step. If the author has gone, it compares the newcomer's sketch with the record's.
`export` and the schedule refuse a state that rests on one volunteer unless the ledger names it.

**Not taken.** Storing the record again once the newcomer is revoked: the author may since have replayed to another state. The list of archives' objections that `export` reads could carry it, but that gives a message a second meaning, and a new leader would forget it.

**Tests.** `TestALoneMembersCheckpointIsWithdrawnOnceANewcomerDiffers`, `TestOneVolunteersStateIsRefusedOnceTheLedgerNoLongerNamesIt`, `TestALoneMembersModelIsNotExportedOnceANewcomerHasComputedAnother`.

**Cost.** If it is the newcomer that errs, revoking it brings no record back: the author's trainer must run once more, or two sound newcomers. Until then the export needs `--step`. So does a lone member's checkpoint that was written after the backup from which a run is restored.

**Limits.** The record stays if it is the only way to its step, or an edition has begun on it. What was exported or published before anybody differed is not taken back, and `--offline` asks no ledger.
`status` goes by the archive's files again once it names no disagreement, and so may offer a step that `export` refuses.
A new leader may write the record again, which is [another bug](a-disputes-survivor-is-exported.md).

These limits are a trial's. Under [the rule of two machines](../550-two-machines.md), no such file is exported or published in the first place.
