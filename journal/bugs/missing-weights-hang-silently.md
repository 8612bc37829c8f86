# If no coordinator had the first weights, `catch_up` hung for ever

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**Cause.** A coordinator kept a stage's turn to read for 3 s after the read had failed. The peer asked each address twice, so it was told that
another peer was reading, dropped the first error, and waited.

**Fix.** A read that fails, at the file or on the way, gives the turn back. Each address is asked once. The coordinator logs which file it lacks, and `restore` says to copy it.

**Test.** `TestATrainerIsToldThatNoCoordinatorHasTheFirstWeights`. It cost nothing.

**Attacked** by somebody else: the proof passes again. Read it with several peers, and with a file that only some coordinators have, and found nothing.
