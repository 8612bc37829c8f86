# A bad evening with 640

**The questions that need several machines.** A machine of 32 cores is full with 160 volunteers. Only with 640 does somebody die in almost every step, and does a step wait for the last of some 500 hand-ins.

1. Where does the time of `bad-evening-640`, `everyone-640` and `real-job-640` go, on `6405d6a1`?
2. What does each change to the step gain at that size?

A run takes thirty machines of 8 cores, as 27 [were overloaded](263-the-last-runs-at-scale.md).
