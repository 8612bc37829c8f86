# A paused or stopped run hid every warning about its archives

**Fixed.** LOSS

**Found by** a model moving an archive in a paused run, on real processes.

**How it showed.** `status` had no concern while the new archive lacked the last backup, so the manual let the old one go, and the backup could not be restored. A dead archive and a failed `--publish` were hidden too.

**Cause.** A halted run's concerns were put together apart, and without that one.

**Fix.** It has them too.

**Test.** `TestAHaltHidesNoWarningOfTheArchives`.
