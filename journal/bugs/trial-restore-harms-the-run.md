# Trying a backup out could take the live run down

**Fixed.** LOSS

**Found by** a reviewer of [an earlier fix](earlier-generation-wins.md).

Both ways came with this release's fixes.

- [A restored founder calls the backup's coordinators](old-token-strands-a-coordinator.md). A live one whose disk had just been replaced joined the trial, if that answered first. Its peers would have followed.
- [A restored coordinator named its generation in every call](earlier-generation-wins.md). Started with the live run's token, it stopped all three live coordinators, which then waited to copy the trial's ledger.

**Fix.** A summons is heeded only after 8 s in which no coordinator with a ledger was found. A generation is named only to the run's own members, and to one that is asked to admit the caller.

**Tests.** `TestATrialOfABackupTakesNoCoordinatorFromTheLiveRun`, `TestATrialOfABackupStopsNoRunThatHasALeader`.

**Cost.** A coordinator with an old token joins a restored run 8 s later. An old disk at an address that the restored run does not use is stopped by its peers alone.

The other cases, in which [a trial passed for a restore](a-trial-passes-for-a-restore.md), are mended by `restore --trial`.
