# Training at mixed precisions

**The problem.** [The coder](73-the-coder.md) leaves a 1-bit peer's gradient more than half noise. The design had tried that
on 3.7M parameters and 8 peers, with a model of the coder. Does it hold for the product's own, on a larger model, with the 64 peers of
`five-gigabytes-64`? And would a rival do better in the same bytes?

## The trial

[`scripts/precision`](../scripts/precision) has it all, and [every run's losses](../docs/benchmarks/precision.jsonl) are kept.

- A transformer of 10,239,360 parameters: 4 blocks of width 384, 4,096 byte-pair tokens, and a context of 32.
- Webster's dictionary (`dict-gcide`), 12.3M tokens. 131,072 are held out, and a run sees each of 11.2M others once.
- 64 peers with the scenario's weights, which are 1 to 8 sequences a step, and 7,488 tokens in all.
- 1,500 steps of AdamW, clipped to a norm of 1, with 100 steps of warm-up and a linear decay. Matrix products are in bfloat16.
- A seed fixes the first weights and every peer's text, so the ways of averaging are paired.

Each peer's gradient goes through `quantize` by a shared library, and so do the mean and its coding in 4 bits. No bytes cross a network.
Sixty-four backward passes would have cost too much. So all sequences go through the model as one batch, and only each weight's gradient
is taken peer by peer. A run takes about 3 core-hours.

| Way | Bits at 10, 20, 50, 100 and 400 or 500 Mbit/s |
| --- | --- |
| `planned` | 1, 2.19, 4, 4 and 6, which is what `swarmweave plan --target 3m` gives |
| `coded` | 1, 2, 4, 8 and 8, the design's figures. The planner was not there yet, so the rivals have these. |
| `shared-rotation` | as `coded`, with one rotation for all senders in a step |
| `top-k` | as `coded`, but the peers with 1 and 2 bits send the largest 14% and 31% of each tensor, with error feedback |
| `fast-only` | no loss, without the 42 peers under 100 Mbit/s, which have 48% of the weight |

The terms for top-k are generous: its positions cost their entropy, and its values 4 bits, though they lose nothing.

The learning rate was tuned on seed 1, for exact averaging and for `fast-only`. The coded ways take that rate untuned.

| Peak rate | 0.001 | **0.002** | 0.004 | 0.008 |
| --- | --- | --- | --- | --- |
| `exact` | 2.770 | **2.721** | 2.761 | stopped at step 800, 0.3 behind |
| `fast-only` | 3.023 | **3.000** | 3.116 | stopped at step 900, 0.4 behind |

## Results

RESULTS

![Validation loss against steps and against the links' time](../docs/benchmarks/precision.svg)

FINDINGS

## What this does not show

- The model is small and its context short, and a peer's batch is 32 to 256 tokens. So the peers' gradients are mostly sampling noise,
  to which the coding adds about 7%. Larger batches or many local steps make peers agree more. The coding's noise is then a larger part
  of all there is, and the result's 4 bits matter most, as their noise does not average out.
- The days in the plot are arithmetic, without any time to compute: 4,000 s a step for exact averaging and 400 s for `fast-only`, which are their floors, and the whole 180 s with a target.
  The fast peers alone, *with* a target, could take a step in about a third of that. We did not train that. It would pay if compute were free, and time were all that counted.
- Low rank was not tried. A gradient from 32 tokens has a rank of at most 32, so this trial would have flattered it.
- Every peer's text comes from one pool. If slow peers had text of their own, leaving them out would cost more.
