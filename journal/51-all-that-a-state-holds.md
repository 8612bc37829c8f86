# Checking all that a state holds

## The problem

[The sketch](42-drift.md) covered the optimizer's tensors, but a state holds more, and is served and exported whole. Tried from outside:

- A LoRA trainer that loaded another base after wrapping counted in 100 steps of 100, and its base reached an export.
- A peer with another `rope_theta` counted for ever. In bfloat16, a zeroed row of `lm_head` went unnoticed for 60 steps.
- A model with batch norm had a loss of 5.27 after export, against 2.30, as no buffer was saved.
- With Muon, an honest peer limited to AVX2 was refused in 59 steps of 60.

The false assumption was that every check must allow for rounding, and must therefore be a vote. Only an update rounds.

## The seal

After each load and update, the trainer takes a fingerprint of its state, and before each hand-in it takes another. If
they differ, something else has changed the state, and the trainer loads the stage's again. This is exact in any type and needs
no second replica, so it also holds in a stage of one or two. What is frozen keeps the fingerprint that it had when it was
loaded, and that goes into the sketch with a tolerance of 0.

| Option | Why not |
| --- | --- |
| Add the frozen weights to the sketch | A tolerance of 0.1 hides a row, and a lone replica is believed. |
| torch's version counters | They are free, but miss every write through `.data`, which is how adapters are merged. |
| SHA-256 | It takes 143 ms for 50 million values, and a GPU's tensors must first be copied. |
| **Sum rows of 4 kB as 64-bit integers, and hash the sums** | It is as quick as reading, and the same on every device. It misses values that only change places within a row. |

A step reads every 16th row of the frozen tensors, in turn. So a replaced tensor is found at once, and one wrong value within 16
steps. A save reads them all first. Reading one tensor in 16 would cost the same, but a replaced tensor would count for up to 15 steps.

## What no sketch can see

A mishap within an update that is smaller than the tolerance looks just like rounding. So a replica whose sketch has not been
the receipt's own for 64 steps reloads, by the way that already ended a drift. Like machines never pay for this. One with
other kernels fetches a state every 64 steps, which for AdamW in float32 is 5% more download. Under a large frozen base it is much more, as the base is fetched too.

That only helps if the state that it loads is free of the mishap. Its own was "close", and would have been chosen. So now
only a state with the very sketch of the receipt ends a drift. In 2,000 seeds of the simulator's `training` and `archive` stories,
the same one failed with and without that rule.

## Buffers

Persistent buffers are now in the state. Those of at most one dimension are taken for running statistics: they differ
between honest peers, so they are in no sketch, and are only kept from being saved as NaN. The rest are frozen, so that a quantised base
is checked like any other. A matrix that each peer moves, such as a codebook, would make a different model on each, and ends in an error.

Averaging the statistics with the gradient was the tempting design, as they would then be the same everywhere and follow from
the results. It was not built. The int8 codec rounds 126 values to one scale, so a small variance beside a large one could turn
negative, and the export would give NaN. The price is that an export has one peer's statistics, and that
a peer which has only replayed steps has those of the state that it loaded. [A later fix](bugs/idle-peers-statistics-are-taken.md) gives such a peer an estimate.

## The tolerance

Muon stores float32 but orthogonalises in bfloat16. Now the run's first update is watched, with a `TorchFunctionMode`, for the
coarsest type that any operation returns. That type is saved in the state, so a joiner has it without stepping, and nobody can choose their own.
Counters and learning rates keep the fine tolerance.

A list of optimizers would miss the next one. A tolerance in proportion to the update would need no watching, but must then be as wide
for AdamW as for Muon. An optimizer that computes coarsely only in later steps, or inside one kernel, is still not seen.

## The configuration

Weights do not say what is computed with them. If any module has a `config`, its values are now settings of the recipe, less
a few that do not affect training. Comparing non-persistent buffers such as `inv_freq` would need no convention, but they are
computed on each machine, and some are caches that grow.

## What it costs

A step reads the trained state three times: a fingerprint and a sketch after the update, and a fingerprint before the hand-in.
These are shares of a step on loopback, with one core for each trainer, on a machine with a load of 25 to 100 on 32 cores:

| `python examples/...` | Values | Tokens | A step | Checks |
| --- | --- | --- | --- | --- |
| `drift.py` | 234,368 | 2,048 | 0.41 s | 0.9 to 1.3% |
| `overhead.py small` | the same | 2,048 | 0.23 to 0.32 s | **2.3 to 2.7%** |
| `overhead.py frozen` | 185,088 on 18.9M frozen | 2,048 | 2.5 s | 0.5 to 0.6% |
| `overhead.py frozen --samples 4` | the same | 256 | 0.59 s | **1.9 to 2.1%** |
| `overhead.py large` | 101M | 2,048 | 26 s | 1.2 to 1.3% |
| `overhead.py large --samples 8` | the same | 512 | 8.3 s | **2.7 to 2.8%** |
| `overhead.py large --samples 2` | the same | 128 | 5.2 s | **4.2 to 4.8%** |

So the aim of 2% is missed by a tiny model or a tiny batch on links of 2 Gbit/s. At 100 Mbit/s the large model's round alone takes
over 30 s, against 0.23 s of checks.
