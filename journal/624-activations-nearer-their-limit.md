# Activations nearer their limit

**Problem.** Activations are four fifths of the real job's bytes. [Their coder](169-the-activations-coder.md) took 4.21 bits forth and 2.65 back on the lab's values, where a coder without bias needs 3.62 and 1.99.
That gap was reckoned at a second in each step.

## Where it lies

| | Bits | Can it be had? |
| --- | --- | --- |
| Rounding each value by itself, in place of many together | 0.25 | About half, by a lattice or a trellis. Not built. |
| A code that ignores the dither, and takes at least a bit | 0.07 forth, 0.18 back | **Yes.** In a channel of less than a step, the count is little but the dither, which the receiver knows. |
| Each row's step, the margin on the error, and rows of unlike sizes | 0.25, in rows of 128 | It shrinks with the width. |

## The change

The rounding is as before. Huffman codes by class have given way to rANS in 32 lanes, with fixed tables by the channel's size and the dither's quarter. Each tensor picks one of four shapes.
Nothing is sorted any more, and no table is sent. Blocks of 262,144 values decode independently. The running mean then goes down each channel by itself, so a GPU could decode in parallel. On a CPU, the parcels are the parallel work.

The best of 20 calls or more, on one thread of a Xeon at a load of 32. Times are good to about a fifth.

| Values | Error | Bits before | After | ns to code and decode, before | After |
| --- | --- | --- | --- | --- | --- |
| The lab's, 3,276 x 128 | 0.001 | 4.13 | 4.05 | 5.7, 2.6 | 4.6, 2.7 |
| | 0.012 | 2.58 | 2.37 | 5.5, 2.4 | 5.6, 3.1 |
| The lab's, 2,048 x 2,048 | 0.001 | 3.88 | 3.73 | 5.7, 3.0 | 4.7, 3.2 |
| | 0.012 | 2.43 | 2.12 | 6.7, 3.0 | 4.6, 3.1 |
| The lab's, 51 x 128 | 0.001 | 5.16 | 4.90 | 13.7, 4.6 | 16.6, 6.6 |
| SmolLM2-135M, layer 15, 2,048 x 576 | 0.001 forth | 4.83 | 4.78 | 5.8, 2.7 | 4.7, 2.9 |
| | 0.012 back | 3.53 | 3.49 | 5.8, 2.7 | 4.8, 2.9 |
| | 0.00005 forth | 7.00 | 6.97 | 6.8, 3.7 | 5.8, 4.5 |

**It saves 4% of the lab's bytes, and 1% of a real model's**, for about the same processor time. I had guessed 10%, and a threefold speed. The lab's channels differ far more than a real model's, and only small channels gain.
The lanes wait for their tables, at 1.5 ns a value each way. Slots of 10 bits in place of 11 were no faster.

## What a real model has left

Reckoned from the variances of that model's layers 4, 15 and 26, as Gaussian values with the loss of 0.25:

| | Forth | Back |
| --- | --- | --- |
| Each channel by itself | 4.75, 4.71, 5.08 | 3.43, 3.42, 3.41 |
| After the row before | 4.74, 4.63, 5.01 | 3.43, 3.39, 3.40 |
| After a basis of rank 64, which the parcel carries | 4.56, 4.53, 4.79 | 3.48, 3.44, 3.31 |

The coder is within 0.1 bit of the first row. A basis would save 3% more for two products of matrices, and is not built. **Fewer bytes must come from a narrower boundary or a larger error, and not from the coder.**
