# The activations' coder moves into the peer

Its Huffman codes [have since been replaced](624-activations-nearer-their-limit.md).

## The problem

Activations are about half of the real job's bytes. [The coder in Python](112-unbiased-activations.md) took 8.4 bits and 55 ns a value in the trainer's own thread,
and the lab could not run it. The aim was 6 bits forth and 4 back, at squared errors of 0.001 and 0.012, from a run's first microbatch on, in about 1 ns a value.

## The options

| | Bits on the lab's values, forth / back | |
| --- | --- | --- |
| Port the old one: whiten, rotate, fixed levels | 6.25 / 4.25, by calculation | Its whitening comes from an earlier microbatch, which the first has not. Its exact rows are chosen by looking at all tokens. Not built. |
| **One step for all channels of a token, a subtractive dither, Huffman codes** | **4.17 / 2.62** | Its length varies. |
| The same with vectorised rANS and fixed tables | about 0.1 fewer, by estimate | It would replace a library by more assembly. Not built. |

Whitening spends as many bits on a small channel as on a large one. One step for all gives each the bits that it needs, which is 1.1 fewer here.
Entropy coding gains the rest. With a dither that the receiver takes out, the error is uniform and independent of the value, so no rotation is needed.

## How no token sees a later one

Only two things decide what a token decodes to: its step, and the mean that is taken out. Both come from the token and the tokens before it.
The mean is a running one of the decoded rows, so it is never sent, and no state outlives a parcel. The channels' sizes, from the whole microbatch, choose only Huffman tables.
A code of over twice the run's usual size was made coarser as a whole, and [now is refused](201-a-bound-on-an-activations-error.md).

## Rows that cross exactly

At first only a row of zeros and one other value was exact, and any other vast or infinite row became NaNs. That was wrong for an ALiBi or T5 bias under a causal mask.
Under a mask of -10,000 or -1e9 such a row stayed finite and within its error, but the step drowned the bias. Now one kind of row carries any values exactly, and all of these use it.
Its symbols say zero, the last value again, or a fresh value of 4 bytes, so a plain mask still takes about a bit a value. Only the sign of a zero is not kept.

## No bound relative to each channel

The old coder whitened, and its test held each channel's error under 1.5% of that channel's own deviation at 8 bits. One step for all channels gives that up, for the 1.1 bits above.
On that test's kind of values, with deviations from 0.1 to 10 and an error of 0.00005, every channel is off by about 0.02: 21% of the smallest deviation, and 0.2% of the largest.
`TestEveryChannelHasTheSameBoundOnItsError` holds that absolute figure. SmolLM2's gradient is no worse for it (1.9% against 2.0%, below). A model that magnifies its smallest channels would be.

## SmolLM2-135M

The method is that of [the earlier entry](112-unbiased-activations.md), with the Go coder built as a shared library. The last two rows are from there. z is the squared bias over its standard error.

| Errors asked for | A step is at most that of a row of | Bits | Gradient's error | z | Loss, from 1.945 |
| --- | --- | --- | --- | --- | --- |
| 0.001 / 0.012 | any size | 4.99 / 3.52 | 23.4% | 1.6 | +0.0259 |
| **0.001 / 0.012** | **5 times its geometric mean** | 4.99 / 3.52 | 14.5% | 0.7 | +0.0041 |
| 0.001 / 0.012 | 2 times | 5.07 / 3.52 | 14.7% | 0.7 | +0.0035 |
| 0.001 / exact | 5 times | 4.99 | 8.8% | 0.5 | +0.0039 |
| 0.00005 both | any size | 7.18 / 7.47 | 11.2% | 3.4 | +0.0041 |
| **0.00005 both** | **5 times** | 7.18 / 7.47 | 1.9% | -2.1 | +0.0004 |
| The old coder | | 8 / 8 and overhead | 2.0% | -0.2 | +0.0003 |
| The old coder | | 6 / 4 and overhead | 11.0% | -0.2 | +0.0028 |

**The error's limit alone is not enough for a real model.** A sequence's first token has a few vast values, and a step that suits its norm drowns the others. That biases the gradient even at 7 bits.
Bounding the step by the row's geometric mean mends it, for under 0.01 bit. It is the sum of the floats' bit patterns, so it costs no logarithm.

The real model takes 0.85 bit more than the lab's values, as its channels are more alike. So the lab flatters a real job's activations by a fifth.
32 sequences cannot exclude a bias of about a tenth of the gradient at 0.001 / 0.012. The way back is linear and has none, and the way forth alone showed 2%.

A Llama of 8 layers and width 128 was trained for 800 steps with all seven boundaries coded at 0.001 / 0.012. Its held-out loss was 1.830 against 1.815, and in a second seed 1.844 against 1.839.

## Size

`--activation-bytes` was the most that a parcel has, and every cost model takes it for each parcel's size. It is now the mean of the two ways, and a coded parcel may have twice that. So no model had to change.
Small tensors pay for their Huffman tables and for a wider margin on the error: 51 rows of 128 take 4.81 / 3.08 bits.

The error was an aim, until it [became a bound](201-a-bound-on-an-activations-error.md). With 16 to 63 rows whose sizes are e^N, 10 tensors of 20,000 were over it, the worst by 10%.
A wider margin in the first rows did not help: 18 were over, and 51 rows took 0.15 bit more. A true bound would need the mean of later rows.
So would sending just those tensors exactly: whether a token is rounded would then depend on later ones.

## Speed

`go test ./internal/pipeline/activation -bench Coder` gave these on one thread of an AMD EPYC whose 32 threads were all busy. An idle machine was not to be had.

| Rows x width | ns a value to code | To decode |
| --- | --- | --- |
| 2,048 x 2,048 | 3.2 to 3.8 | 1.7 to 2.0 |
| 3,276 x 128 | 3.8 to 4.0 | 1.3 to 1.7 |
| 51 x 128 | 7.5 to 9.7 | 2.4 to 2.8 |

That is a tenth of the old coder's time, and misses the aim of 1 ns. The Huffman library takes about half. Sorting symbols into classes byte by byte took a quarter of the decoding,
and squares of eight by eight brought that from 2.6 ns to 1.8. A middle stage at 20 microbatches a second needs nearly a core, so its peer borrows more than its one.
