# A rewind went to a checkpoint that had rotted

**Fixed.** LOSS

**Found by** a model testing the operator's tools from outside.

**How it showed.** One bit had flipped in the only copy of step 16. The rewind succeeded, and a healthy run of 116 steps stalled.

**Cause.** Nobody read the file first, and older checkpoints are scrubbed only in turns.

**Fix.** [A rewind now takes two words](../305-a-rewind-in-two-words.md). A holder reads every file of the way back from its disk before any step is given up.

**Tests.** `TestARewindRefusesARottenCheckpointAndTakesAStepThatHasNone`.

**Cost.** A rewind takes as long as that reading.
