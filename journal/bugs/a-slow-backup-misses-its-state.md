# The archive could let a backup's state go while the backup was being written

**Fixed.** LOSS

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** `backup` copied the ledger, then the first weights, and only then [told the archives](no-state-for-a-restore.md) which step it had. If the run saved a few more states
meanwhile, the archive had let that step's go, and the previous backup's followed. `backup` said nothing.

**Fix.** `backup` first reserves the run's next 32 steps, or more if it is fast, in a second entry of the controls, and waits until a plan has that. It reads the steps again as soon as the coordinator
has fixed what the backup holds, which is before the slow part. Only a whole backup replaces the last one's entry. One that fails takes its reservation back, and one that ends outside it says so.

**What was weighed.** Telling the archives first, in the one entry, gives up the last backup's state for one that may fail. A reservation without an end would have to lapse by some clock.

**Test.** `TestTheArchiveKeepsTheStateOfABackupThatIsSlow`.

**Cost.** Protocol: a field in the controls and in the archive's advice. A backup makes two plans. One that is killed leaves the archive with the reserved steps until the next.

**Attacked** by somebody else: [two backups at once](two-backups-at-once.md) lost a state.
