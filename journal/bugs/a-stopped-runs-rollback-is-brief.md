# In a stopped run, `rollback` is on offer for only 20 s

**Fixed.** MINOR

**Found by** a tester of the operator's tools, with PyTorch trainers.

**How it shows.** The archive lacks a stopped run's last steps, and their holders are gone. The organiser starts new trainers. They replay what there is, and exit after 20 s.
`rollback` then says that no trainer is stuck. It works for whoever types it before that. Nothing is lost, and the export is right with or without it.

**Cause.** A rollback needs a trainer that is stuck, and [in a stopped run such a trainer is told to end](stopped-run-never-tells.md).

**The way round.** The command and the documents say to `pause` first, and `stop` again afterwards (`TestARollbackInAStoppedRunSaysHowToHaveAStuckTrainerWait`).
On real processes the trainers then waited, a rollback after 50 s worked, and they exited at the `stop`. That is advice, and no fix.

**Tests.** `TestAStoppedRunsRollbackIsStillOnOfferOnceItsStuckTrainerHasExited` is expected to fail.

**Why it stays.** No fix was tried, for lack of time. If the trainers waited in a stopped run, every volunteer who returns to an ended run would hang again.
The conductor could keep the offer once the trainer has gone, or make it for an archive that is stuck. But the offer may rest on that trainer's disk, and a mistake in it gives up committed steps.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. A rollback is offered for any custodian or archive that is stuck, so it needs no trainer.

**Tests**, in place of those above: `TestAStoppedRunsRollbackIsStillOnOfferOnceItsStuckTrainerHasExited`, `TestAStoppedRunRollsBackWithOnlyItsArchiveThere`.
