# Two failures on an overloaded machine are not traced

**Open.** MINOR

**Found by** the suite on `fe0c0b5d`, with 160 to 500 tasks ready to run on 32 cores. No result was wrong.

**How it shows.**

- In `TestARunGoesOnFromTheArchiveAfterItsLastBackupIsRestored`, step 1 first waited for a new archive. Then one of its two founders was dropped after the deadline of two minutes, for want of a hand-in. The step committed without it. That test also waits out a deadline after its restore, so it ran out of time.
- In `TestMicrobatchesGoThroughAndWeighTheAverage`, a slow worker's cells were dealt again after it had begun them, and a trainer without `repeats` was answered `stale`. The step committed.

**Cause.** Not known for the first, as the test does not print what that founder's trainer was told. Its first step alone, repeated 150 times under load, never stalled.

**Fix.** None.

**Test.** Those two, which have passed since.
