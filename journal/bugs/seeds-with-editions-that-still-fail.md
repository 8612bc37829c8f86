# Some of the simulator's seeds with editions still fail

**Open.** PROMISE

**Found by** the simulator. [Most seeds that were found](../380-evidence-at-a-runs-end.md) pass now.

**Fixed in part.** In `ties` 705001682 with `--heavy --ahead --editions`, an edition began with step 2, though step 1 had no checkpoint. No receipt had a save or a sketch yet, and a new leader heard nobody, so it took the run for one without states.
A receipt now says that a hand-in has named a state (`TestAnEditionAwaitsTheCheckpointOfAFirstStepThatShowedNoState`). And [a stage of three spares a peer](no-peer-moves-to-a-stage-of-one-at-a-halt.md) for a halt.

**Halts that are held.** Other storms pass only as the simulated organiser calls the edition off. Without that, `states --editions --trial` 77036, 77057 and 77096 and `ties --editions --trial` 77098 stand still for good, of 360 stories.
In each a stage is down to one trainer, which is a newcomer or disputed, so nobody can settle the halt's checkpoint.
`states --editions --trial` 77031 stands still even so: both trainers of a stage get step 1 wrong, and the halt follows before it has any checkpoint. That was not traced further.

**Test.** `TestNoEditionMustBeCalledOff` is expected to fail, where no stage has a peer to spare.
