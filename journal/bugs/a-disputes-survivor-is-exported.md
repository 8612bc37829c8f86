# The survivor of a disagreement gets a checkpoint, and `export` gives it

**Open.** WRONG

**Found by** a model testing from outside.

**How it shows.** Two volunteers differ, and no archive runs the script. The sound one is killed or leaves. Within 40 s the other's file is an unsettled checkpoint, and `export` gives it with exit 0, as of one that "was alone".
After a coordinator's restart, one slip is enough, if the wrong peer returns first and without a trainer.

**Cause.** A lone team is drawn once the other has been silent for 30 s. Disagreements are only in the leader's memory, and no record tells the exporter of one.

**Not tried yet.** Store the disagreement in the ledger, draw no lone team until the other key is revoked, and have `export` ask for `--step`.

**Test.** `TestTheSurvivorOfADisagreementWritesNoCheckpoint` is expected to fail.
