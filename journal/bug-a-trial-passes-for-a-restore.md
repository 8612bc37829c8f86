# A trial of a backup that can reach the live run passes for a real restore

**Open.** HANG, and LOSS if the trial's ledger is then kept

**How it shows.**

- A peer takes part in the trial and returns. It shows the live ledger to be old, and the live run stops until it is forced.
- A live coordinator with an empty disk finds no ledger for 8 s, as the others are down, and the trial calls it. It joins the trial.
- By reading only: one of the trial's coordinators has the live run's token and calls a live one that is restarting. That may join the trial too.

**Cause.** A trial has the run's key and a later generation, just as a real restore has. After a real one, each of these is the right thing to do.

**What was tried.** [A live run with a leader is now left alone](bug-trial-restore-harms-the-run.md). Nothing that the others see tells the rest from a restore.
The organiser would have to say which is meant, and a trial would need a key of its own. That is not built.

**Tests**, expected to fail: `TestAPeerThatHasSeenATrialOfABackupStopsNoLiveRun`, `TestATrialOfABackupTakesNoCoordinatorWhileTheLiveRunIsDown`.
