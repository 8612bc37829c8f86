# Once an earlier backup had been restored, the last one had no weights

**Fixed.** STUCK

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The organiser restored an older backup, found it useless, and restored the last. `status` said that nobody had any state, or advised a rollback to the first weights. All that was needed lay in the archive's `set-aside`.

**Cause.** A step that one ledger lacked was taken to be lost for good.

**Fix.** The archive keeps such files in `set-aside/lost`, apart from those that were forged or outdone. At each start it takes back those that the ledger's history has again.
The first fix left out what a rollback had given up while the archive was off, though a restore undoes that too. So it was with first weights that others had replaced: the archive now asks the ledger about those.

**Tests.** `TestTheLastBackupStillWorksAfterAnEarlierOneHasBeenRestored`, `TestABackupStillWorksAfterARollbackThatTheArchiveWasOffFor`, `TestARestoreBringsBackFirstWeightsThatOthersHadReplaced`.

**Cost.** A start asks the ledger about each such file, until somebody deletes it. Format: that folder. What an earlier build has set aside must be moved back by hand, as must a peer's states.
