# A newcomer waits 17 s for a lone replica that is gone for good

**Fixed.** PROMISE

**Found by** the simulator: `archive` 9262, 8160038017 and 8160039313, and `disks` 5071 and 6600031.

**How it shows.** A replica trains alone and loses its disk, and one of its results is nowhere else. A sound peer that is moved to that stage fetches the state, but does not load it yet, and is left out of a step.
In 6600031 the stage has been rolled back to that replica's state. The peer that is moved there waits for it all over again, and the step waits for that peer until its deadline.
In 8160038017 and 8160039313 a first newcomer has waited 17 s and loaded that state, and a second then fetches it and does not load it in time.

**Cause.** Before a peer takes one replica's word, it [waits for that replica](two-pauses-make-a-returner-copy.md) to give the result that would check it. Nothing tells one that is gone from one that is paused.

**What failed.** Without that wait all five seeds pass, but a returner then loads a paused replica's wrong state (`TestAReturnerWaitsForALoneReplicaThatIsAwayAgain`). A missed step is the lesser harm.

**Test.** `TestANewcomerMissesNoStepForALoneReplicaThatIsGone`, marked as expected to fail.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. A newcomer waits for no replica: it passes a lost result over by a later settled checkpoint. If there is none, the organiser decides.

**Tests**, in place of those above: `TestALostResultIsPassedOverByALaterCheckpoint`.
