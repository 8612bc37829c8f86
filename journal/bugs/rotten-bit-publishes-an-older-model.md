# One flipped bit had the schedule delete the last sound export

**Fixed.** LOSS

**Found by** a model testing the operator's tools from outside.

**How it showed.** A run had ended at step 39, with `--keep-exports 1`. A bit flipped in the archive. Step 32 was then published, and the export of 39 deleted.

**Cause.** The schedule ignored damage, and took any step back for a restore.

**Fix.** It fails on damage, and exports an older model only once the ledger has given the newer up. A folder is renamed before it is removed, and none is taken for whole because of its name. See [the rule](../306-the-model-that-was-asked-for.md).

**Tests.** `TestAnExportYieldsToAnOlderModelOnlyOnTheLedgersWord`.

**Cost.** No export is made until the file is mended, or a newer checkpoint comes. `status` says so.
