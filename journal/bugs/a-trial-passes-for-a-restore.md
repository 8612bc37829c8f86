# A trial of a backup that can reach the live run passed for a real restore

**Fixed.** HANG, and LOSS if the trial's ledger is then kept

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.**

- A peer takes part in the trial and returns. It shows the live ledger to be old, and the live run stops until it is forced.
- A live coordinator with an empty disk finds no ledger for 8 s, as the others are down, and the trial calls it. It joins the trial.
- By reading only: one of the trial's coordinators has the live run's token and calls a live one that is restarting. That may join the trial too.

**Cause.** A trial has the run's key and a later generation, just as a real restore has. After a real one, each of these is the right thing to do.

**What was tried.** [A live run with a leader is now left alone](trial-restore-harms-the-run.md). Nothing that the others see tells the rest from a restore.

**Fix.** The organiser says which is meant. `restore --trial` gives the restored ledger a new key, and none of the backup's addresses. No connection between it and the live run
gets past TLS, and it refuses the live run's token. A `restore` without the flag is a real one, and says so before anything is started.

**Tests.** `TestAPeerThatHasSeenATrialOfABackupStopsNoLiveRun`, `TestATrialOfABackupTakesNoCoordinatorWhileTheLiveRunIsDown`, `TestATrialOfABackupHasItsRecordsAndTakesNoTokenOfTheLiveRun`.
The first two used to make their trial by a real restore, and so asked of one restore the opposite of what the tests of restores do. They now make a trial, and in the first a peer of its own takes the step.

**Cost.** A flag. The live run's peers and archive cannot take part in a trial, so it shows that the ledger is sound, but not that they accept it.
