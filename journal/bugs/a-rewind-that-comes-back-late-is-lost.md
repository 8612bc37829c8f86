# A rewind that only a late witness has is lost

**Open.** LOSS

**Found** by a model testing `recover` from outside.

**It shows** if only the archive has seen a confirmed `rewind`, and `recover` succeeds before that is back. The run trains on from the steps that were given up. When the archive returns, the run stops, and `recover` says that a step has been decided twice. Only `--force` goes on, without the rewind.

**Cause.** A rewind is a step's receipt, and no dated setting. `recover` names the absent archive, but needs no flag to go on without it.

**A fix** must wait for every archive, or give a rewind a date so that it can be done again. Neither was built.

**Test.** `TestARewindThatOnlyALateWitnessHasComesBack` is marked.
