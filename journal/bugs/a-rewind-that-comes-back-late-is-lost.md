# A rewind that only a late witness has is lost

**Partly fixed.** LOSS

**Found** by a model testing `recover` from outside.

**It showed** if only the archive has seen a confirmed `rewind`, and `recover` succeeds before that is back. The run trains on from the steps that were given up. When the archive returns, the run stops, and `recover` says that a step has been decided twice. Only `--force` goes on, without the rewind.

**Cause.** A rewind is a step's receipt, and no dated setting. `recover` named a trial's absent archive, but needed no flag to go on without it.

**Fix.** `recover` waits for every archive, unless it is given `--without-absent`. A trial whose archive is gone now needs that flag, or a `revoke`.

**What stays.** The rewind is still lost if that flag was given wrongly, or if only volunteers saw it, and most of the trainers return without those. [It is not done again by its date](../1171-late-witnesses.md#a-rewind).

**Tests.** `TestARecoveryWaitsForATrialsArchiveAndTakesItsReceiptsLater`. `TestARewindThatOnlyALateWitnessHasComesBack` is marked.
