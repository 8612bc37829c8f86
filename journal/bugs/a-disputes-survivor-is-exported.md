# The survivor of a disagreement gets a checkpoint, and `export` gives it

**Open.** WRONG

**Found by** a model testing from outside.

**How it shows.** Two volunteers differ, and no archive runs the script. The sound one is killed or leaves. Within 40 s the other's file is an unsettled checkpoint, and `export` gives it with exit 0, as of one that "was alone".
After a coordinator's restart, one slip is enough, if the wrong peer returns first and without a trainer.

**Cause.** A lone team is drawn once the other has been silent for 30 s. Disagreements are only in the leader's memory, and no record tells the exporter of one.

**Fixed in part.** No lone team is drawn for a disputed step, or during a tie, until the other key is revoked. So a sound survivor's last step waits for that too.

**Left.** A new leader knows of a tie, but not of a difference that only the files showed. That needs a record in the ledger, which has not been tried.

**Tests.** `TestTheSurvivorOfADisagreementWritesNoCheckpoint` passes. `TestANewLeaderDoesNotBelieveTheSurvivorOfADisagreement` is expected to fail.
