# An archive's own mishap can pause the run

**Fixed.** STUCK until the organiser resumes

**Found by** the simulator: `disks` 7000140.

**How it shows.** An archive that runs the script has a mishap, restarts, and finds its state unlike a checkpoint of two volunteers. It cannot replay to rule its own error out, so it objects, and objects again at the next checkpoint.
The run pauses, though no volunteer has erred. Nothing is lost.

**Why it objects.** To load the volunteers' file instead [let a poisoned model pass for the archive's own](../140-checking-checkpoints.md).

**Cause.** It replays only from a checkpoint that it trusts, and a restart made it forget which that was.

**Fix.** It keeps [what its state rests on](../146-what-an-archive-rests-on.md) on its disk.

**Test.** `TestAnArchivesOwnMishapPausesNoRun`.

**A second mishap** (K78, `states` 540004510), in the replay that was to rule the first out, still paused the run. An audit now objects only once two of its computations are the same, or after two replays (`TestAMishapInTheReplayThatWasToRuleOneOutIsNoObjection`). So does a tie (`TestAnArchivePausesTheRunOnlyForAStateThatItHasComeToTwice`). An archive that has nothing to replay from still objects on one computation.
