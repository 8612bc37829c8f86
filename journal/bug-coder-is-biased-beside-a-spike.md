# The coder is slightly biased beside a spike

**Open.** PROMISE

Where one value of a block is hundreds of times all the others, the rotated values lie almost on a lattice, and the small ones come
out too large on average. At 1 bit the squared bias reaches 0.8% of that block's noise ([the figures](73-the-coder.md)). Replicas still get the same bytes.

**What was tried**, in a numpy model of one block at 1 bit, with 100,000 rotations and a spike of 3,000:

| | Noise | Squared bias | Noise without a spike |
| --- | --- | --- | --- |
| As it is | 0.579 | 0.0045 | 0.567 |
| A third transform | 0.568 | 0.0002 | 0.567 |
| A dither of one lattice spacing, before rounding | 0.581 | none to be seen | 0.583 |

The third transform only moves the bias to larger spikes. The dither ends it, but adds about 0.01 of noise, which is more than all the noise of 4 bits. So it
could serve only for such blocks, and at few bits. That changes the coding's bytes, in the portable and the vector kernels, and in the
two judges that were written from the document alone. It was not built.

**Test.** `TestABlockWithOneVastValueIsUnbiased` is marked as expected to fail.
