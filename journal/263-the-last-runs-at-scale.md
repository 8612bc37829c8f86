# The last runs at scale

**The questions that need several machines.** One machine of 32 cores is full with a tenth of the main job's bytes.

| Question | Machines | Why so many |
| --- | --- | --- |
| Does `commonweal-640`, in full, stay within 1.07 of its floor, and 1.12 at the p99? | 41 of 8 cores | So many were a little overloaded before. |
| Do [the three later fixes](206-four-times-the-volunteers.md) mend the p99 and the omissions of `commonweal-2560`? | 49 of 8 cores | 25 were far too few. |
| How long is a step of `real-job-640`? | 27 of 8 cores | [21 were overloaded](187-the-real-job-with-640.md). |
| Does [a real power cut](207-power-cuts-with-checkpoints.md) lose anything, now that the checkpoints have been reworked? | 7 of 4 cores | A kill leaves the page cache. |
