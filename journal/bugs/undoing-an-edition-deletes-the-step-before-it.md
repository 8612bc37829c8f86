# Undoing an edition deleted the step before it

**Fixed.** LOSS

**Found by** a model testing the core from outside (K20).

**How it showed.** With no archive, `rewind --to 20` was offered after a bad edition. The organiser took the edition back first, and 4 s later no disk had step 20.

**Cause.** That change makes a checkpoint of its own, which counted as one of the last two. Only an archive kept the step on which an edition began.

**Fix.** Custodians keep the settled checkpoints of the last two changes, unless an archive has them. One that is not settled needs its results, and still goes with those.

**Test.** `TestWithoutAnArchiveTheVolunteersKeepTheCheckpointsOnWhichTheLastEditionsBegan`, `TestACustodianFetchesAndKeepsTheCheckpointOnWhichAnEditionBegan`.

**Cost.** Up to two more states on a volunteer's disk. The simulator's bound on disks allows for them.
