# A coder without a rotation

## The problem

Adam divides each value by its own size, so small values need their own relative precision. A rotated block of 128 spreads its large values' error over
its small ones. In the lab, the mean of each run's own error was 0.32 to 0.50 where the whole vector's was 0.044. In the embedding of SmolLM2-135M it was over 10^7.
Smaller blocks cannot cure that: with scales of e^(1.5 N), the squared ratio of two neighbours has a mean of 8,000, so one misplaced value at each edge adds half as much again.

The blocks were also 0.7 bits above the bound of log2(1 + 1 / error) / 2 for an unbiased coder.

## The options

Bits over that bound, on normal values. The first two rows are the product's, with all heads (`go run ./scripts/benchmarks/coders`). The others are from
`scripts/benchmarks/coders/rivals.py`, which charges entropy-coded ones their entropy alone.

| Coder | Near 0.5 bits | 0.75 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- |
| Rotated blocks | | | 0.39 | 0.57 | 0.68 |
| **Rates** | 0.38 | 0.39 | 0.36 | 0.31 | 0.31 |
| Signs of some chunks only | 0.29 | 0.35 | 0.40 | | |
| Rounding at random, entropy coded | 0.48 | | 0.71 | 0.75 | 0.75 |
| The same, with the dither taken out again | 0.47 | | 0.49 | 0.32 | 0.27 |
| The same, with the dither's sign as a context | 0.35 | | 0.32 | 0.27 | 0.26 |
| A trellis of 8 states | | | 0.26 | 0.35 | 0.47 |
| The same, entropy coded | | | | 0.07 | 0.07 |

- **The entropy-coded trellis** is best, by 0.19 bits: 6% of a round's bytes. But it is biased without a rotation, which is what had to go. And its search would
  have to run in every try for a step, in the product and in both judges.
- **Sending some chunks** wins by 0.1 bits at half a bit, and ties at 0.75. But a member whose noise is over 1 adds more variance than its samples take away. So
  rates stop at 0.75, whose noise is 1.4, and there is one mechanism.
- **Segments** find their own edges, to the value. Their level is a median of three groups, so an outlying column costs its own few bits and no more.
  Real gradients have such tails, and get 2.5 to 20 times less error than normal values. [The manual](../docs/coding.md#the-error) has the table.
- **A chunk's size is fixed**, and its steps give way. So files, offsets, flows and forecasts are as they were.
- **Corrections** code each number less what the old value would get. At 3 bits, after a death that moves the mean by 3% of its squared norm, they are 0.38 of a chunk.

`--target` keeps the rotated blocks, whose decoder stored results need anyway. They take about half of the processor time. To move it to rates was not tried.

## What went wrong

- The search for a step went by the spare bytes for each value. In a last chunk of ten values that overshot by many octaves, and the fourth try was kept however
  coarse it was: an error of up to 3e16. The test asked only for half a step, and so passed. Moves are now bounded, short chunks have room for their head, and the test bounds the error by the values.
- Normal values were taken to be the hardest. Rows of 32 to 128 values with unlike scales get 1.3 to 2.5 times their error, as the segments take up to a quarter of the bytes. So
  those who hold a result report its error, which its steps show, and the conductor tightens the bound by that factor before it commits. [The parts are measured too](154-the-shortest-round.md#what-went-wrong).
- With 32 small numbers at every rate, 7 bits took 39 ns a value to encode. There are now up to 128, and it takes 5.

## Processor time

On a machine with twice as many busy threads as cores, a rate takes about 4 ns a value to encode and 1.9 to decode, and rotated blocks take 2 and 1.1.

A whole peer was to need 12 s for a vector of 5.4 GB. **That is missed.** `scripts/benchmarks/coders/peer_time.py` runs four peers with 50M values each, and scales
their time up. Three runs of each, in turn, on an idle AMD EPYC:

| | Seconds for 5.4 GB |
| --- | --- |
| `6bd6e28e`, with `--target 700ms` | 23 to 31, and up to 69 in one run's first rounds |
| `--noise 0.05` | 25 to 34 |

Chunks are no longer copied on their way into and out of the coder, a part's squares come from its one decoding, and sums use vector instructions. That about
pays for the entropy coding. These gains were not measured one by one. In a profile, the coder has under half of the time. The rest is reading the input twice, checksums, TLS, and
the wake-ups of paced frames. Left to try: rANS in 32 vector lanes, for about 1% more bytes, and decoding a result once, where it is now decoded for its norm and again for the trainer.
