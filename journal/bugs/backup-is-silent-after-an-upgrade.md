# Just after an upgrade, `backup` succeeded though no archive had its steps

**Fixed.** LOSS

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The coordinator had been upgraded, and no peer yet. `backup` said only "Saved". Restored, the run had to give up 21 steps.

**Cause.** An older release's receipts do not say that the trainers have a state, and that was read as their having none.

**Fix.** `backup` does without an archive only if the last receipts that it has saved show that there is no state. Such a receipt does not.

**Test.** `TestABackupOfAnOlderReleasesStepsIsNotTakenForOneWithoutAState`.

**Cost.** A run that only averages needs `--best-effort` from that upgrade until its next steps.
