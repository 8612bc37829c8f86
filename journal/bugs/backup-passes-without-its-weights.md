# `backup` succeeded though no run could go on from it

**Fixed.** LOSS

**Found by** a reviewer of [the warning](backup-the-archive-cannot-serve.md) that had passed for its fix, by reading. The tests below then showed it.

**How it showed.** With no archive, with one that was away or behind, or from a stopped coordinator, `backup` printed a warning and exited with 0. A job that runs by the clock then let it replace the last good one.
With no step yet, a backup of a folder that lacks the first weights did not even warn. Nor did a stage whose first step ended while the backup was made.

**Cause.** Success meant that the ledger was saved. But a run that has weights goes on only if those are somewhere too.

**Fix.** It still saves the file, but fails, unless an archive keeps the way to its last steps or the run needs none. Whether it does is read from the backup itself, so it needs no conductor.
`--best-effort` is the organiser's word that a warning will do.

**Tests.** `TestABackupFailsWithoutAnArchiveThoughItsLeaderHasHeardNobodyWithAState`, `TestABackupFailsWithoutAnArchiveWhileItsCoordinatorAwaitsItsPeers`, `TestABackupOfAStoppedCoordinatorFailsOnlyIfItsRunHasAState`,
`TestABackupThatIsMadeWhileTheArchiveIsAwaySaysSoAndLosesNothing`, `TestABackupOfDamagedFirstWeightsIsNotPassedOffAsGood`.

**Cost.** A run with weights and no archive needs `--best-effort`, and so does the backup of its stopped coordinator.
