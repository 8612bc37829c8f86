# With overlap, a stage whose trainers hang for good is mended slowly

**Open.** MINOR

**Found by** the simulator: `hangs` with `--ahead`, seeds 1000 and 5038. Seeds 1078 and 1108 have the same symptom.

**How it shows.** Steps abort, with a commit now and then, for over 90 s after the last fault. Nothing wrong is committed.

**Cause.** Plans keep leaving a stage to peers whose trainers hand nothing in. The plan that mends that begins at the first step without microbatches, which is two aborted steps on.

**What failed.** Nothing was built.

**Test.** `TestAStageOfHungTrainersIsMendedInTimeWithOverlap` is expected to fail.
