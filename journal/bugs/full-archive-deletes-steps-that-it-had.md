# An archive whose disk filled deleted steps that it had

**Fixed.** LOSS

**Found by** two models, testing the model's state and the operator's tools from outside.

**How it showed.** The archive had step 42 when another program filled its disk. It deleted results 33 to 42, got no checkpoint for them, and was back at step 32.

**Cause.** A full archive went by the volunteers' checkpoints, in the hope of room for one.

**Fix.** Only its own disk is proof for an archive, full or not. The checkpoints on which editions began stay too.

**Test.** `TestAnArchiveThatGetsNoNewerCheckpointKeepsItsOwnAndTheResultsSinceThoughItIsFull`, which asserted the loss before, and `TestCustodySeeds`.

**Cost.** A full archive takes nothing new until somebody makes room.
