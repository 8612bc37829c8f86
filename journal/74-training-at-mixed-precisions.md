# Training at mixed precisions

**The problem.** [The coder](73-the-coder.md) leaves a 1-bit peer's gradient more than half noise. The design had tried that
on 3.7M parameters and 8 peers, with a model of the coder. Does it hold for the product's own, on a larger model, with the 64 peers of
`five-gigabytes-64`? And would a rival do better in the same bytes?

## The trial

`scripts/experiments/precision` (last in `9f8a26ab`) has it all, and [every run's losses](../docs/benchmarks/precision.jsonl) are kept.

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
| `planned` | 1, 2.19, 4, 4 and 6, which is what `swarmweave plan --target 3m` gave on `2d73d45` |
| `coded` | 1, 2, 4, 8 and 8, the design's figures. The planner was not there yet, so the rivals have these. |
| `shared-rotation` | as `coded`, with one rotation for all senders in a step |
| `top-k` | as `coded`, but the peers with 1 and 2 bits send the largest 14% and 31% of each tensor, with error feedback |
| `fast-only` | no loss, without the 42 peers under 100 Mbit/s, which have 48% of the weight |

The terms for top-k are generous: its positions cost their entropy, and its values 4 bits, though they lose nothing.

The learning rate was tuned on seed 1, for exact averaging and for `fast-only`. The coded ways take that rate untuned.

| Peak rate | 0.001 | **0.002** | 0.004 | 0.008 |
| --- | --- | --- | --- | --- |
| `exact` | 2.770 | **2.721** | 2.761 | stopped at step 800, 0.37 behind |
| `fast-only` | 3.023 | **3.000** | 3.116 | stopped at step 900, 0.46 behind |

## Results

At a rate of 0.002:

| Way | Loss, by seed | Mean | Against exact, by seed | Mean |
| --- | --- | --- | --- | --- |
| exact | 2.7208, 2.7263, 2.7230 | 2.7234 | +0.00%, +0.00%, +0.00% | +0.00% |
| fast-only | 2.9995, 3.0000, 2.9982 | 2.9992 | +10.24%, +10.04%, +10.11% | +10.13% |
| planned | 2.7279, 2.7231, 2.7289 | 2.7266 | +0.26%, -0.12%, +0.22% | +0.12% |
| coded | 2.7282, 2.7236, 2.7266 | 2.7261 | +0.27%, -0.10%, +0.13% | +0.10% |
| shared-rotation | 2.7291, 2.7246, 2.7268 | 2.7268 | +0.31%, -0.06%, +0.14% | +0.13% |
| top-k | 2.7361, 2.7333, 2.7380 | 2.7358 | +0.56%, +0.26%, +0.55% | +0.46% |

![Validation loss against steps and against the links' time](../docs/benchmarks/precision.svg)

- **The coding costs 0.12%**, where 1% was allowed. The seeds disagree about its sign, so three can hardly measure it.
- **Leaving the slow peers out costs 10.1%.** That is the price of half the text, and ten of those peers send only signs.
- On these links the 1,500 steps take 3.1 days with the target, 6.9 without the slow peers, and 69 exactly.
- **Top-k with feedback loses on every seed**, by 0.36% on average, in spite of its terms. It would also need a 5 GB residual on each slow peer, and could not
  change its rate in mid-round as freely.
- **A shared rotation trains as well as one for each peer.** We had guessed that training would tell them apart, and it did not: these peers' gradients hardly
  agree, so their errors hardly do. One step's error was 0.0155 against 0.0136. We keep a rotation for each because of
  [what happens when peers do agree](73-the-coder.md#a-rotation-for-each-sender), and because it costs an owner only seconds.

The rivals are in `2d73d45`, and have been removed.

## What this does not show

- The model is small and its context short, and a peer's batch is 32 to 256 tokens. So the peers' gradients are mostly sampling noise,
  to which the coding adds about 7%. Larger batches or many local steps make peers agree more. The coding's noise is then a larger part
  of all there is, and the result's 4 bits matter most, as their noise does not average out.
- The days in the plot are arithmetic, without any time to compute: 4,000 s a step for exact averaging and 400 s for `fast-only`, which are their floors, and the whole 180 s with a target.
  The fast peers alone, *with* a target, could take a step in about a third of that. We did not train that. It would pay if compute were free, and time were all that counted.
- Low rank was not tried. A gradient from 32 tokens has a rank of at most 32, so this trial would have flattered it.
- Every peer's text comes from one pool. If slow peers had text of their own, leaving them out would cost more.
