# A small stage's steps before its first saved state were not given to the archive

**Fixed.** LOSS

**Found by** a reviewer of [the deposits](three-disks-can-be-one.md), by reading. The wait below was found by the simulator's sweep.

**How it showed.** A lone member committed its first steps beside a sound archive, and lost its disk. The steps were gone, and so were first weights that the ledger had fixed, without which the stage can never go on.

**Cause.** The archive began a copy only with a state of step 1 or later, and a result is of no use without one.

**Fix.** While no later state is offered, a deposit comes with its members' first weights, which their hand-ins have fixed. The archive takes those, and then the result. Where the ledger names none, every trainer makes them, and the results alone are a copy.
The archive never exports first weights, as only the ledger can tell that they are the run's. Joiners check them against it as before.

A lone member also waited until the last call for the archive to take a state which the census offered to nobody (`archive` 97400667, `--heavy`). It now waits 3 s for the offer.

**Tests.** `TestTheStepsBeforeAnyIsSavedOutliveTheDiskOfTheirOnlyMember`, `TestTheFirstStepOfASmallStageWaitsForAnArchiveThatIsGivenItsFirstWeights`, `TestNoStepWaitsLongForAnArchiveToTakeAStateThatItIsNotOffered`.
The simulator's judge had refused any copy that begins at step 0. It now accepts one where every trainer makes that state, and still wants every result since on the archive's disk.

**Cost.** Step 1 of one or two members waits for the archive's download of a state, within the same bounds as any deposit. If their trainers send a `state` and never save, the archive keeps every result, as their peers do. Protocol: two fields in the archive's advice.
