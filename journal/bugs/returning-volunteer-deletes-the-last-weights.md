# A volunteer that came back deleted the last weights

**Fixed.** LOSS

**Found by** a model testing the model's state from outside.

**How it showed.** With no archive, a volunteer left at step 40, and the others were lost at step 90. Within a second of its return it deleted all its states, and no rollback was offered.

**Cause.** Deletions went by the ledger's floor, whether or not anybody had the files that it names.

**Fix.** They ask [the proof](../300-a-copy-goes-only-once-it-is-replaced.md). While nobody has the listed checkpoints, the last one that is left is listed too, so the organiser can go back to it.

**Test.** `TestAVolunteerThatReturnsDeletesItsOldFilesOnlyIfOthersStillHaveNewer`, `TestAPipelineThatHasLostOneStageKeepsTheOldCheckpointOfEveryStage`, `TestAStateBeforeTheFloorStaysUntilItsReplacementIsProved`.

**Cost.** A peer without a newer checkpoint of its own deletes nothing for 10 s after its return, or after a takeover.
