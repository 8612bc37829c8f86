# With overlap, lone members' checkpoints abort every fourth step

**Open.** PROMISE

**Found by** a model testing from outside.

**How it shows.** In one storm, lone members broke off their microbatches to compute a checkpoint again, and nine steps aborted. Two runs without faults did not show it.

**Tried.** Four simulated runs of two lone members, with a checkpoint every 2 or 4 steps, aborted none of 262 steps.

**Test.** None, as it has not been repeated.
