# Steps from before a force by 0.3.0 did not come back

**Open.** LOSS

**Found** by a model testing `recover` from outside, after [entry 1000](../1000-a-ledger-in-doubt-only-listens.md) had suspected it.

**It shows** if 0.3.0 was forced, and the disk is lost before another step. `recover` succeeded at step 16 of 21, without a word, though every witness was there.

**Cause.** A pardon of 0.3.0 noted no steps. So an earlier step stands only if a checkpoint names it, or a later one follows from it.
