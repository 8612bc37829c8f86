# One flipped bit in a record cost a backup's weights

**Fixed.** LOSS

**Found by** a model testing the model's state from outside.

**How it showed.** The archive's record of the backup's checkpoint was damaged, and the restored run stalled beside sound weights. If the record was removed, the archive deleted them.

**Cause.** Only the records of listed checkpoints were ever sent again, and a state without one was spare.

**Fix.** At its start an archive takes from the ledger the records that its states lack. A state without one is never spare on the way to a backup.

**Test.** `TestAnArchiveTakesALostRecordFromTheLedger`.

**Cost.** One read of the ledger at such a start.
