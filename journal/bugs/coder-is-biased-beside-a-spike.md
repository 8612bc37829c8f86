# The coder was slightly biased beside a spike

**Fixed.** PROMISE

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** Where one value of a block is hundreds of times all the others, the small ones came out wrong on average. It was worse with two such values, and at every precision.

**Cause.** Signs and Hadamard transforms only add and subtract, so a few large values put all the rotated ones on a lattice. The small ones then decided the signs of those at zero, and nothing else.

**Fix.** Between the two transforms, 64 pairs of values are [turned](../../docs/coding.md#stored-results-in-whole-bits), each by a fixed angle of its own. That is still a rotation, so it adds no noise, and it leaves no lattice.
The squared bias over the noise, from 300,000 rotations of one block, which can show about 0.000001:

| Large values | 1 bit, before | after | 4 bits, before | after | 8 bits, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| one of 30 | 0.000006 | 0.000006 | 0 | 0.000001 | 0 | 0 |
| one of 3,000 | 0.008 | 0 | 0.008 | 0 | 0.003 | 0.000002 |
| two of 300 | 0.008 | 0 | 0.04 | 0 | 0.0004 | 0.000001 |
| two of 30,000 | 0.02 | 0 | 0.01 | 0 | 0.16 | 0.000001 |

**What failed.** A third transform only moves the bias to larger spikes. A dither ends it, but adds 0.01 of noise, which is more than all that of 4 bits.

**Tests.** `TestABlockWithOneVastValueIsUnbiased`, `TestSmallValuesBesideLargeOnesAreUnbiasedAtEveryPrecision`.

**Cost.** The coded bytes are others, but no more. An older peer would misread them. The scale's sign bit marks a turned block, so results on older disks decode as they did
(`TestResultsThatAnOlderReleaseLeftOnDiskDecodeAsTheyDid`). Coding and decoding take about a quarter longer, by medians of three on a busy machine, which ranged from no change to 70% more.
The document's example and both judges' coders changed with it, and all three coders agree.
