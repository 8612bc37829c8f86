# With overlap, lone members' checkpoints abort every fourth step

**Open.** PROMISE

**Found by** a model testing from outside.

**How it shows.** In one storm, lone members broke off their microbatches to compute a checkpoint again, and nine steps aborted. Two runs without faults did not show it.

**Test.** None.
