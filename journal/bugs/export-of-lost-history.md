# `export` gave a lost step's model as the run's

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

**How it showed.** After a restore, with the archive not started again, `export` wrote a state of the lost steps and warned of nothing.

**Cause.** It compared only step numbers with the ledger.

**Fix.** It traces each stage's state in the ledger, and says if that is of lost steps or too old to tell. It still exports them, as they may be the best that is left.

**Test.** `TestAnExportWarnsOfAStepThatARestoreHasLost`.

**Cost.** One more read of the ledger for each stage.

**Attacked** by somebody else: the fix was read for kills, full disks and older folders, and its first proof passes.
