# The coder

**The problem.** A 10 Mbit/s line carries 225 MB in three minutes, and the vector has 1.25 billion values: 1.4 bits each.
So a peer must be able to send at about 1 bit a value, a faster one at more, and either must be able to change its mind
in mid-round. The receipt must still fix every byte of the result on any processor. And an owner of a tenth of the vector
decodes 8 billion values a round, on under two cores.

We took EDEN (Vargaftik et al. 2022): rotate a block at random, so that its values look normal; send each as the nearest
Lloyd-Max level; and send a scale that makes the error stand at right angles to the block. It has no state, so any block
can be coded at any precision at any time. [The coding](../docs/coding.md) has the bytes, and
[journal 74](74-training-at-mixed-precisions.md) what training makes of it and of its rivals. These are the choices within it.

## Rotate in integers

In floating point, the bytes would depend on the order of every addition, and on whether the compiler fuses one with a
multiplication, as Go does on arm64. Each implementation would have to copy one order, the judges' included.

So a block is first put into fixed point, with 20 bits for its largest value, and all sums are of integers. The levels
are integers too. What is left in floating point is single products and quotients, which IEEE 754 fixes. The price is that
a value under two millionths of its block's largest is lost, at most a 300th of the noise of 8 bits.

It paid at once. The lab's coder in Go and the audit's, which is a matrix product in numpy, were written from the document alone and
agreed with ours. The vector instructions use another order than the portable path, and agreed on their first run.
The documented example also passes on arm64 and on big-endian s390x (both emulated), and with fused instructions allowed on amd64.

## Two Hadamard transforms, not one

EDEN's proof is for a truly random rotation. Random signs and one Hadamard transform are not that: if one value is larger
than the rest together, it decides every sign, and the rest decode to 0 in every step. Gradients have such blocks.
The squared bias at 1 bit, over the block's squared norm, from 200,000 rotations of one block in a numpy model:

| The block | One transform | **Two** | Three |
| --- | --- | --- | --- |
| Student's t with 4 degrees of freedom | 0.0016 | under 0.000001 | under 0.000001 |
| the same, with one value of 30 | 0.13 | 0.000003 | under 0.000001 |
| with one of 300 | 0.003 (all the others) | 0.0003 | under 0.000001 |
| with one of 3,000 | 0.00003 (all the others) | 0.004 | 0.0002 |
| only 1 and 0.5 | 0.25 | 0.00001 | under 0.000001 |

**So the coder is not exactly unbiased.** Where one value is hundreds of times its neighbours, two transforms leave a
squared bias of up to 0.8% of that block's noise. The rotated values then lie almost on a lattice, and the neighbours
decide the signs of those at zero, so they come out too large. A third transform would only move that to more extreme blocks, and its
sums would not fit 32 bits without giving up 3 of the 20. We did not build it. Later, [a turn between the transforms](bugs/coder-is-biased-beside-a-spike.md) ended this bias.

## The test of bias found one

`TestEveryPrecisionIsUnbiased` and `TestTheDecodedMeanIsUnbiased` code the same values 1,000 times. Chi-squared tests look for a mean
error in single values, in each block's length and in the whole vector's. They must also find three planted biases: values that
shrink by 0.2%, an offset of 0.02, and rotations that are used twice.

We had rounded the scale to the nearest bfloat16, thinking that a random scale rounds both ways. It does at 1 bit. At 7 and
8 bits the scale hardly varies, so it erred the same way every time, and the test failed (`ac8b494`). Now the rotation's seed also rounds
the scale. That raised the noise of 8 bits from 0.0000436 to 0.0000462.

## A rotation for each sender

If all share one rotation, an owner can add the rotated values and undo it once. But then equal inputs have equal errors,
which do not cancel. The squared error of the mean of 29 peers, over its squared norm:

| Correlation of their vectors | 1 bit, **own** | 1 bit, shared | 2 bits, **own** | 2 bits, shared |
| --- | --- | --- | --- | --- |
| 0.04, as the lab's `gradients` | 0.266 | 0.265 | 0.062 | 0.061 |
| 0.5 | 0.038 | 0.081 | 0.0086 | 0.015 |
| 0.9 | 0.022 | 0.256 | 0.0049 | 0.035 |
| 1 | 0.019 | 0.562 | 0.0045 | 0.130 |

The lab would never have shown the difference. Peers with large batches or many local steps agree far more than its peers do.
Sharing could save an owner at most the 9 s a round that all its decoding takes, so we never built the owner's half of it.

## Speed

`go test ./internal/vector/quantize -run '^$' -bench .`, on one AMD EPYC (Zen 4) core of a busy machine. These are GB a second of
float32 values, the least and the most of three runs:

| | 1 bit | 2 bits | 4 bits | 8 bits | Portable, any bits |
| --- | --- | --- | --- | --- | --- |
| Encode | 1.8 to 2.3 | 2.3 to 3.0 | 1.8 to 2.4 | 2.2 to 2.5 | 0.34 to 0.54 |
| Decode | 3.7 to 4.8 | 3.8 to 6.0 | 2.6 to 4.6 | 2.9 to 3.5 | 0.50 to 0.89 |
| Decode, and add to a mean | 2.6 to 3.6 | 3.9 to 5.3 | 3.8 to 4.0 | 2.5 to 2.9 | 0.56 to 0.81 |

A peer of `five-gigabytes-64` encodes 5 GB and decodes 5 GB, and its largest owners add about 32 GB. With AVX2 that is about
4 s of one core, and 13 s for such an owner. Without it, it is 17 s and 63 s, which still fits, so there is no assembly for arm64.

A block's codes are stored as planes of one bit each. One instruction then makes 32 bits of a plane, and every precision from 1 to 8 takes
the same loop. The mean without loss now uses the same code. It takes 19 to 23 µs for 16 parts of a chunk, where the old one
took 59 to 80, so the old one is gone.

## Small tensors

A block's noise is in proportion to its own norm, so only a tensor's first and last blocks can suffer from a neighbour.
But a bias of 50 values is all first block. A table of tensors in the coder would have had to enter the receipt. Instead, in a run with a
target, the recipe begins each tensor on a block, and the coder knows nothing of it. That costs at most 127 values a tensor. In
`test_with_a_target_a_small_tensor_does_not_drown_in_its_neighbours`, such a bias keeps its precision between tensors that are 10^8 times as large.

The Python client's marks of used parameters get a block each, since a block of zeros is exact. Its two figures for a global
batch came out with a deviation of 0.7% at the coarsest bits, so each travels 32 times.

## Signs first

The levels are symmetric and the rotation does not depend on the precision, so a block's first plane is the same in every coding. A
member could send all its signs, and later the other planes with a second scale, for 0.125 bits a value more. The format allows it,
and the coder has nothing more for it. Whether to send so is the protocol's question.

## Scales

A bfloat16 for 128 values adds 12.5% to 1 bit, which is 16 s on the slowest line. Not built: a scale of 8 bits would save half of
that, but needs an exponent for a run of blocks, which would tie blocks together. Blocks of 256 would save as much, and share
more noise between a tensor's rows.

## One design

[The int8 and bfloat16 codecs](22-codecs.md) gave every peer one rate, and needed error feedback, a coded copy on disk, a rule for when the
feedback changes, a dither, and judges that followed each process's life. Eight bits of this coder are as small as int8, need none of that, and
are unbiased in a single step. One step's error is 0.68% of the vector's root mean square, whatever the values. That of
int8 was 0.65% on normal values and 1.9% on uneven ones. It encoded in 6.9 ns a value, and this takes 1.7.

So `--codec` is gone (`022136d`, 1,600 lines fewer). What is lost is a rate between 8 bits and none: bfloat16 had an error of 0.17% at
16 bits.
