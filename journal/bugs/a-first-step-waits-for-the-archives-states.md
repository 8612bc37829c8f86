# At true size, a stage of two waits for the archive, and step 1 aborts

**Fixed.** MINOR

**Found by** [a calm run of `real-job-32-true`](../820-the-real-job-at-true-size.md).

**How it shows.** A stage had under three peers that could keep a result, so it waited 76 s for the archive, which was "still catching up". The next plan gave it more from step 2, and step 1 was skipped in all stages. The first commit came after 186 s.

**Cause.** By the log alone: the archive must first fetch eight states of 2 GB, and the planner does not count that wait against a stage of two.

**Fix.** [Each stage begins with three workers](../908-a-stage-of-two.md#the-first-step-at-true-size), if there are enough. If not, a stage of two still waits, and no plan skips its step for a better one until more come.

**Test.** `TestNoStageBeginsWithTwoThatWouldWaitForTheArchive`. The real job was not run again.
