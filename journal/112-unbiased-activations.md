# Activations in eight bits, without a bias

## The problem

`codec="int8"` rounded blocks of 128 values to the nearest of 255 even levels. A pretrained language model has a few vast values, mostly in
a sequence's first token. Whatever shared a block with one became zero, in every batch alike, so no batch size averaged that away. The tests had only small untrained models, which have no such tokens.

## How it was measured

SmolLM2-135M was cut at seven boundaries, which were coded both ways. It took 32 sequences of 512 tokens, half Python and half prose, in float32 on a CPU, once for each row.
Each linear layer's gradient was projected on 16 random vectors, and scaled so that every tensor counts alike. The *error* is that of the mean gradient of the 32.
The *bias* comes from the inner products of different sequences' errors, in which noise cancels. Both are shares of the gradient, and z is the squared bias over its standard error.

| Coding, forth / back | Error | Bias | z | Loss, from 1.945 |
| --- | --- | --- | --- | --- |
| The old int8 | 21.6% | 30% | 3.4 | +0.0118 |
| **8 / 8** | **2.0%** | none seen | -0.2 | +0.0003 |
| 8 / 8 without the whitening | 2.7% | 1% | 0.9 | +0.0003 |
| 8 / 8 without the exact rows | 5.7% | 7% | 1.1 | +0.0008 |
| 7 / 7 | 3.9% | 1% | 0.6 | +0.0013 |
| 6 / 4 | 11.0% | none seen | -0.2 | +0.0028 |
| 4 / 4 | 36.4% | 34% | 4.8 | +0.0387 |

The decoded values have no bias at 4 bits either. The gradient has one there, as layers are not linear. No training run has been compared.

## The coder

- **A row is a token**, with a scale of its own. With the rotation, that is most of the gain.
- **One row in 32 travels in bfloat16**, the largest. The count is fixed, so a code's length follows from its shape, and `activation_bytes` holds for any values.
  With a threshold it would not. Which rows those are is all that a token's rounding learns from later ones.
- **The whitening is the last microbatch's**, and travels along, so a receiver has no state. Each row takes out only the share of the mean that it has, which keeps the zero gradients of padding exact.
- **The rotation** is twice random signs and a Hartley transform. Hadamard's needs a power of two, and 576 is none.
- **The levels** are a normal value's, found by one `erf` and no search. The scale sets the error at right angles to the row, as in [the gradients' coder](73-the-coder.md).

## What went wrong

- The exact rows were at first sent as they were. An ordinary row among them then lost more than a coded one, in a channel that lies far from zero: 18% of its deviation in a test. They now go without the mean.
- A rotation spreads an additive mask's vast value over its zeros, which the old blocks kept apart. A tensor of zeros and one other value now travels exactly.

## What it costs

A value takes 1.04 to 1.05 bytes, where it took 1.03. A run's `--activation-bytes` cannot be changed, so one that was measured for the old coding gets 7 bits, or 6.
On one busy CPU core a value takes 35 ns to code and 20 to decode, where it took 2 and 0.6. It has not run on a GPU.
