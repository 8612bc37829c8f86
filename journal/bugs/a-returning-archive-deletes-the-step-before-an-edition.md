# An archive that returned had everybody delete the step before an edition

**Fixed.** LOSS

**Found by** a model testing checkpoints from outside.

**How it showed.** It fetched that step, the volunteers deleted theirs, and a second later it deleted its own.

**Cause.** It was never given the checkpoint's record, and pins only whole models that a record names.

**Fix.** It gets the record, and the volunteers keep their files until one archive has every stage's.

**What failed.** At first the record was sent only until the archive had the files. A tester cut one off between the two, and the step was lost again. It is now always sent.

**Test.** `TestVolunteersKeepTheStepBeforeAnEditionUntilAnArchiveCanKeepItsWholeModel`, `TestAnArchiveThatHasMissedOnlyTheRecordOfTheStepBeforeAnEditionIsGivenIt`.

**Cost.** Up to three more records in each of an archive's orders.
