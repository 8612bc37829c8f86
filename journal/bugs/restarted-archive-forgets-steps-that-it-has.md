# A restarted archive forgot steps that were in its folder

**Fixed.** LOSS

**Found by** two models, testing the model's state and the operator's tools from outside.

**How it showed.** `status` said that the archive had step 45. It was stopped, the run went on, and all volunteers were lost. Started again, it offered only step 32.

**Cause.** A shelf read receipts only after checkpoints that the advice listed. Without them its results led nowhere.

**Fix.** It reads them after every checkpoint whose results it keeps.

**Test.** `TestAfterARestartTheResultsSinceAnUnlistedCheckpointAreReported`.

**Cost.** A few reads of the ledger at its start.
