# The first weights were in no backup

**Fixed.** LOSS

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** A run that began with `init --weights`, and was restored before its stages had states, could not begin.

**Cause.** A backup had only the token and the ledger.

**Fix.** It has `first-weights.safetensors` too, if the coordinator's folder does, and `restore` puts that back.

**Test.** `TestABackupHasTheFirstWeights`.

**Cost.** Such a backup is larger by that file. Older backups are read as before.
