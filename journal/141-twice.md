# Each update twice

**The problem.** The seal finds any change between updates, and replicas that round alike find each other's mishaps inside one. Nothing found a one-off mishap inside the update of
[a replica that is alone](bugs/lone-replica-is-believed.md), or of [one that rounds unlike the others](bugs/small-mishap-passes-for-rounding.md). Its gradients counted until the next checkpoint.

**Who does it.** The first plan was that the conductor tells the unchecked ones. But whether a like machine hands in beside a replica is known only after the hand-in, so every replica does. That needs no protocol.

| Option | Why not, or what it costs |
| --- | --- |
| A whole second state | 22 GB more at 1.35B parameters. |
| Each of torch's operations twice, under a dispatch mode | Not built. It would fit any optimizer, but miss a bit that flips between two operations, a skipped call, and kernels that torch does not dispatch. |
| A copy of the optimizer, a bucket at a time | Not built. Hooks hold the real tensors, and some optimizers cannot be copied. |
| **The real optimizer, with an undo** | torch's own classes go a bucket at a time. Any other, or one with hooks, needs a copy of all, which goes to the host if the GPU lacks room. |

**Why nothing slips between.** The second making must begin from the fingerprints of the last seal, and from gradients that two readings of the result agree on. The new seal must have the fingerprints that the first making ended with.
So a bit that flips during the round, in the copy, or in a bucket before or after its turn shows too. The clipping norm and the scheduler's step are also computed twice.

**Hooks.** One that logs cannot be undone. So the first making is without hooks. Only if the second then differs is there a third, with hooks and with the random generators put back, and from then on both have them.
The first version halved a buffer twice, as its hook put a new tensor in its place. Those places are put back now, and a dispatch mode copies any other tensor that a hook writes to.
A local step of `DiLoCo` and a lookahead are made once: like a gradient, they are one peer's own work, and no part of the state.

**An update that never repeats**, as with atomic sums or a hidden generator, would replay for ever. After three replays it stands, until one agrees again. That is a fault that recurs, and the sketches judge it as before.
