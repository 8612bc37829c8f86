# The new step with 640 volunteers

**The question that needs several machines.** [The new step](530-the-new-step.md) has run on real processes with 48 volunteers, and a machine of 32 cores is full with 160.
With 640, a death comes in almost every step, and one leader deals and follows 48,000 cells. Does every step then still commit, and can the leader keep up?
