# Power cuts, with checkpoints and an archive

**The question that needs several machines.** Does a real cut lose a receipt, a result or a checkpoint that was confirmed?
A kill on one machine leaves the page cache, and so hides a missing sync.
