# The archive can let a backup's state go while the backup is being written

**Open.** LOSS

**How it shows.** `backup` copies the ledger, then the first weights, and only then [tells the archives](bug-no-state-for-a-restore.md) which step it has. If the run saves a few more states
meanwhile, the archive has let that step's go, and the previous backup's follows. `backup` says nothing. Restored, the run has no weights of its last step; the archive's newer ones can still be exported.

**What was weighed**, and not built. Telling the archives first gives up the previous backup's state for one that may fail. Keeping both until the end
needs a second entry in the controls that lapses by itself, or backups that keep failing fill the archive's disk. That changes the protocol.

**Test**, expected to fail: `TestTheArchiveKeepsTheStateOfABackupThatIsSlow`.
