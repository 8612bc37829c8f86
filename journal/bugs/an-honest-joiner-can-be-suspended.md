# An honest joiner with very different data can be suspended

**Open.** PROMISE

**Found by** the author of [the guard's rule](../335-a-gradient-counts-whole.md).

**How it shows.** The guard takes its gradients for a bad volunteer's.

**Test.** None.
