# In a pipeline, one GPU's NaN spoils its machine's work

**Open.** PROMISE

**Found by** the author of [a fix](one-gpus-nan-spoils-its-machine.md).

**How it shows.** That fix does not cover pipelines.

**Test.** None.
