# Some of the simulator's seeds with editions still fail

**Open.** PROMISE

**Found by** the simulator: `ties` 705001682 with `--heavy --ahead --editions`. [The others that were found](../380-evidence-at-a-runs-end.md) pass. It has not been shown on real processes.

**How it shows.** An edition begins with step 2, though step 1 has no checkpoint.

**Cause.** The ledger names no first weights, no receipt has a save or a sketch yet, and a new leader hears nobody. So it takes the run for one without states.

**Rejected.** To wait for a volunteer would hold a run without states for good, once its code has failed.

**To try.** Have a receipt say that its members named a state.

**Halts that are held.** Other storms pass only as the simulated organiser calls the edition off. Without that, `states --editions --trial` 77036, 77057 and 77096 and `ties --editions --trial` 77098 stand still for good, of 360 stories.
In each a stage is down to one trainer, which is a newcomer or disputed, so nobody can settle the halt's checkpoint.
`states --editions --trial` 77031 stands still even so: both trainers of a stage get step 1 wrong, and the halt follows before it has any checkpoint. That was not traced further.

**Tests.** `TestAnEditionAwaitsTheCheckpointOfAFirstStepThatShowedNoState` and `TestNoEditionMustBeCalledOff` are expected to fail.
