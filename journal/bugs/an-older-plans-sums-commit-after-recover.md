# An older plan's sums committed after `recover`

**Found by** a model testing `recover` from outside.

**It showed** with a backup from between two steps: hand-ins of plan 1 counted under a later plan.

**Cause.** Epochs and plans leapt, but a pipeline's entries did not, and a hand-in names only its entry.

**Fix.** Entries leap in every way back, and so do plans. Open rounds end.

**Test.** `TestEveryWayBackAgreesWithTheLedgerThatWasLost`.

**Cost.** A harmless `--force` has the open step computed again.
