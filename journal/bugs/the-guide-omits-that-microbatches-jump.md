# The PyTorch guide did not say that microbatches' numbers jump

**Fixed.** PROMISE

**Found by** a tester of the clients, on real processes.

**How it showed.** After a change of leader, `held_out=lambda step, microbatch: microbatch >= 10` held a whole step out, and it aborted.

**Cause.** A new leader cannot know which numbers the old one dealt, so it goes on from a multiple of `--microbatches`. Only the local API's page said so.

**Fix.** The guide says so too, and to take the remainder. No code has changed: the numbers must stay unique within a step. They [no longer jump](microbatch-numbers-jump.md), and the note is gone.

**Tests.** None.

**Cost.** None.
