# A timer made a peer say goodbye

**Fixed.** PROMISE

**Found by** [a model reading the changes](../399-third-readings.md).

**How it showed.** After 30 minutes without a call from its script, a volunteer's peer left and came back. The eight steps that had to pass could all be aborted ones, so the script might have had the only copy of its state.

**Cause.** A hang was handled as a script's exit, which ends the peer too.

**Fix.** Only the script is restarted, and only once eight steps have committed without it, which shows that others have a later state.

**Tests.** `TestOnlyATrainerThatHangsWhileTheRunGoesOnIsStartedAgain`, `TestATrainerMissesOnlyTheCommitsSinceItsLastCall`.

**Cost.** A script that hangs while its stage only aborts [is left alone](a-hung-script-is-never-restarted.md). A peer's `status` has `trainer_missed_steps`.
