# Where the time goes, with 640 volunteers

**The questions that need several machines.** Before the step is rebuilt, where does its time go at full size? One machine of 32 cores is full with 160 volunteers.

1. In `real-job-640`, which phase has the tail, and what do the workers wait for?
2. `everyone-640` has never run. Which limit does it meet first?

27 machines of eight cores [were overloaded](263-the-last-runs-at-scale.md) by the first, so the runs have 32.
