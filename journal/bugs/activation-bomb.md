# A small activation made a trainer allocate any amount of memory

**Fixed.** SECURITY

**Found by** the review of `394f3b0`.

The decoder multiplied two tensors whose shapes the sender chose. And any activation or gradient that did not fit ended the trainer.

**The fix.** The decoder accepts only the shapes and types that the coder makes, and no empty tensor with a vast shape. What does not decode, does not fit, or makes the answer too long costs its
microbatch: the stage passes on a mark in its place, and no stage that gets the mark counts it. A module that has taken nothing in three steps is an error.
What a module itself allocates for an input within `--activation-bytes` is not bounded; if torch refuses that, the microbatch is lost too.

**Tests.** `test_neighbours.py`.

**Cost.** A task has one more field, `most_bytes`. A mistake in a later stage's module now shows as warnings for two steps before it is an error.

**Attacked** by somebody else: an honest trainer that [runs out of memory](full-stage-loses-every-microbatch.md) was no longer told. That is mended.
