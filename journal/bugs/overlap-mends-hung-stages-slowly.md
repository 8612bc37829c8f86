# A stage whose trainers hung for good was mended, and then left to them again

**Fixed.** MINOR

**Found by** the simulator: `hangs` with `--ahead`, seeds 1000 and 5038. Seeds 1078 and 1108 had the same symptom.

**How it showed.** Steps aborted, with a commit now and then, for over 90 s after the last fault.

**Cause.** A plan did move a sound trainer to the stage. But with the next commit the peers of the hung trainers fetched its result, as custodians, and any fetch passed for a trainer that catches up.
So the next plan counted on them, and moved the sound one away. The first guess, that overlap only makes plans begin later, was wrong.

**Fix.** A peer says when its trainer has not spoken for 10 s, or as long as a load takes. Its fetches then count for nothing.

**Test.** `TestAStageOfHungTrainersIsMendedInTimeWithOverlap`, with the same seed.
