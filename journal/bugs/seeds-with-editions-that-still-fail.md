# Some of the simulator's seeds with editions still fail

**Open.** PROMISE

**Found by** the simulator: `ties` 705001682 with `--heavy --ahead --editions`. [The others that were found](../380-evidence-at-a-runs-end.md) pass. It has not been shown on real processes.

**How it shows.** An edition begins with step 2, though step 1 has no checkpoint.

**Cause.** The ledger names no first weights, no receipt has a save or a sketch yet, and a new leader hears nobody. So it takes the run for one without states.

**Rejected.** To wait for a volunteer would hold a run without states for good, once its code has failed.

**To try.** Have a receipt say that its members named a state.

**Test.** `TestAnEditionAwaitsTheCheckpointOfAFirstStepThatShowedNoState` is expected to fail.
