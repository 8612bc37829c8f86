# Damage to a lost step stopped exports after a restore

**Fixed.** PROMISE

**Found by** a model testing checkpoints from outside, on real processes.

**How it showed.** Step 96 was damaged and mended. After a restore to step 20, neither `export` nor the schedule gave step 60.

**Cause.** The fix that refuses to fall back past damage excused only what a rollback had given up.

**Fix.** Damage does not count if the ledger says that the state is lost, or its mended copy is in `set-aside/lost`.

**Test.** `TestDamageToALostStepStopsNoExport`.

**Cost.** The ledger is asked, and the model read, again for each such file.
