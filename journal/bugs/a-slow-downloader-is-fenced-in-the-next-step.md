# In a large stage, a slow downloader is fenced in the next step

**Open.** MINOR

**Found by** a model testing from outside, twice in three tries.

**How it shows.** A peer that is slow to download a step's result is fenced as `failure` in the next step.

**Cause.** Not traced. In large stages [the commit does not wait for the last downloads](../1150-the-end-of-a-step.md), which may be related.

**Fix.** None yet.

**Test.** None. It has only been seen on real processes.
