# The last model waited up to an hour after its audit

**Fixed.** PROMISE

**Found by** a model testing checkpoints from outside, on real processes.

**How it showed.** The archive's script lagged, and caught up in a pause. `status` named step 224 as ready, but the schedule's next try was 10m40s away.

**Cause.** The fix that refuses unaudited models made each a failure, which doubled the wait. An audit's end was no news.

**Fix.** The audited and trusted steps count as news, and news starts the waits anew.

**Test.** `TestAModelIsExportedAsSoonAsItsAuditEnds`.

**Cost.** Each second, the schedule lists the archive's folders and reads a small file for each stage.
