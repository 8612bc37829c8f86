# A backup could have a step that the archive never got, and take the last good one's place

**Fixed.** LOSS

**Found by** a tester of the operator's tools and by one of the core, on real processes.

**How it showed.** `backup` said "Saved" while the archive was restarting, or 6 steps behind. After a restore the run stalled until steps that the backup had were given up. The state of the backup before was gone too.

**Cause.** [The entry in the controls](no-state-for-a-restore.md) only kept what the archive happened to have. An archive that is behind goes on from a newer state, and never fetches the results before it.

**Fix.** The archive counts on no state that would take it past a backup's steps until it has their results, or nobody gives those, or the state's holders are leaving.
`backup` waits until an archive shows that it can make its steps, and only then replaces the last backup's entry. If none does, it warns and leaves them reserved beside that entry, for an archive that comes back.
So it also warns in a run that has states and no archive. It has since come to [fail](backup-passes-without-its-weights.md) wherever it warned.

**Tests.** `TestABackupThatIsMadeWhileTheArchiveIsAwaySaysSoAndLosesNothing`, `TestACopyThatIsBehindSkipsNoStepOfABackupThatItCanStillGet`.

**What failed.** Not even fetching such a state. The archive then had no use for it once it had caught up, and took none until the run rested.

**Cost.** `backup` may wait for a deadline, or 30 s if that is longer. Each one that warns leaves a state and its results in the archive, eight at most, until one does not.
An archive that stays away until the peers have let those results go cannot get them: the backup before is then the last that it serves.
Protocol: the archive's advice lists each reservation, and the glance and `status --json` have its `spans`.
