# A restore that lost only plans shut every running volunteer out

**Fixed.** HANG

**Found by** a model testing the operator's tools from outside.

**How it showed.** A paused run was backed up, given three `set`s, restored and resumed. Nobody was seated, or told to restart.

**Cause.** A peer refuses a plan with a lower number than its own, and the restored ledger gave those numbers out again.

**Fix.** A peer shows the sealed number of its newest plan, and the conductor plans until it has reached that. Telling such peers to restart was tried first, and failed the ledger's storm, whose peers outlive a restore.

**Tests.** `TestAPeerGoesOnAfterARestoreThatHasLostOnlyPlans`.

**Cost.** The first step may abort. One plan for each that was lost, and some 50 bytes in each report.
