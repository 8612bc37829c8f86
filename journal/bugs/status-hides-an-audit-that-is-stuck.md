# `status` had no concern about an archive whose audit was stuck

**Fixed.** PROMISE

**Found by** two models, on real processes: one hung an archive's script, and one its installation.

**How it showed.** The archive copied every step, so it was "up to date", and an export "would be of step 32". The run was at step 500, and `export` refused. A script that waits for results which are gone looked the same.

**Cause.** Only the copy's distance from the run was judged, and never the audit's.

**Fix.** Once the run is four checkpoints beyond what an archive would export, `status` says so, and names the two ways out. Stages that pass no microbatches have no common step to go by, and keep their own remark.

**Test.** `TestAnArchiveWhoseAuditIsFarBehindPromisesNoExport`.
