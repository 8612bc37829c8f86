# Two peers on one computer pass for two machines

**Open.** LOSS

**Found by** [reading](../603-attacking-the-arguments.md#what-has-no-argument).

**How it shows.** A production stage has two peers on one computer, or one beside the archive. Its steps are then on one disk, and its exports on one machine's word.

**Cause.** Disks and computations are counted by keys.

**To try.** A mark of the host in each report. A production run could then no longer be tried on one computer without a further word.

**Test.** None.
