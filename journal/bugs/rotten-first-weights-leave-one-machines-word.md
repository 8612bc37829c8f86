# First weights that rot before they are copied leave a stage on one machine's word

**Open.** HANG

**Found by** the simulator: `states --heavy --target` 801016760.

**How it shows.** A stage's only member makes the first weights, and its disk damages them before another disk has a sound copy. It trains on from memory, and no committed step is lost.
But nobody can replay, so its checkpoints are `once` and never settle. No joiner gets in, and the archive's script never begins, so `export` needs `--step`.

**Why it waits.** That machine's state is all that there is, and only the organiser may accept it, with the `rollback --accept` that `status` offers.

**Not tried.** Holding step 1 until a second disk has read the weights back. They are fixed after a deadline, so that a run can begin with one volunteer.

**Test.** `TestAnArchiveWhoseFirstWeightsAreLostOffersTheLastStep` is expected to fail.
