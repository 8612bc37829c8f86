# Two peers on one computer pass for two machines

**Fixed.** LOSS

**Found by** [reading](../603-attacking-the-arguments.md#what-has-no-argument).

**How it shows.** A production stage has two peers on one computer, or one beside the archive. Its steps are then on one disk, and its exports on one machine's word.

**Cause.** Disks and computations are counted by keys.

**Fix.** [A computer counts once](../622-one-computer-counts-once.md), which names the tests, and says why virtual machines still pass.
