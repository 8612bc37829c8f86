# A stage checks its own gradient

## The problem

A pipeline's member that negated its gradients [counted until it was revoked, and went unnamed for 100 steps](560-the-guard-gets-its-evidence.md#on-real-processes).
[The argument that no guard can tell](562-what-no-guard-can-tell.md) does not hold where members share their data. A liar is out of reach either way, so this is about slips and hardware.

## The options

| | |
| --- | --- |
| A second member repeats one microbatch in a hundred | No. It needs a new kind of task and a judge. With dropout or overlap the two gradients differ anyway, and between two members it cannot say which is wrong. |
| Replicas put the gradient of a common probe into their sketches | No. A middle stage has no common input: shapes and masks differ by microbatch, and an archive's script has no data. Two replicas would tie for ever, and a lone one is not checked. |
| The trainer stops on any mismatch between its gradient and a difference quotient | No. Stop-gradients, straight-through estimators, shrunk embeddings and clipping all mismatch on purpose, by factors from 0.1 up. |
| **It stops only on what is done to all of its gradient, and that no way of training needs** | Chosen: `python/swarmweave/torch/slopes.py`. It needs no second machine, so it serves a stage of one, and says who is wrong. |

## The rule

A trainer's first microbatch is checked before its gradient leaves, and then one as often as 1% of the work allows. The check computes it again, with its real input and the real gradient of its output,
under one seed and on copies of the buffers. Moved weights are copies too. The loss is not called again, as a script may keep scores in it. A trainer stops, and hands in nothing, on any of these:

1. **Hooks on its weights multiply every gradient by one number** other than 1. That is exact: the pass is made with and without them. A clipping hook gives another number when it is given four times as much.
2. **The gradient points uphill.** Along the weights' gradient, or the input's, the output times its gradient must rise. One forward pass shows that in the usual case. If not, central differences are taken at up to 34 lengths, each √2 from the next.
   Three in a row with one positive slope acquit, at any length, as a long move may cross the jumps of a router. Otherwise eight in a row must have one negative slope, to 10%.
   Independent noise does that less than once in 10^7 tries, as its slopes grow 11 times over those lengths.
3. **The gradient is all zeros,** while a random direction has such a slope, and one too large to have underflowed.
4. **What it hands in is not the mean of what its passes added up,** on a few values of each tensor. This is checked in every step.

A script's own `torch.autograd.Function` that hands on its gradient times a number from 0 down is a reversal layer, and switches 2 and 3 off. Nobody writes one by mistake.
A model that turns a whole stage around by a hook, by `detach` or inside compiled code needs `check_gradients=False`, and the error says so.

## Measured

One transformer block with dropout, as a middle stage and as a last one, 20 seeds. The figures are how often the first check stopped it.

| | float32 | autocast | float16 | bfloat16 |
| --- | --- | --- | --- | --- |
| Hooks on the weights: times -1, 0 or 1/4 | 20 | 20 | 20 | 20 |
| The backward pass times -1 or -10 | 20 | 20 | 20 | 20 |
| Only what it passes back is negated | 20 | 20 | 20 | 20 |
| The backward pass gives zeros | 20 | 20 | 20 | **2** |
| Only what it passes back is zero | 20 | **19** | 20 | **10** |
| 13 honest models, three checks each | 0 | 0 | 0 | 0 |

The honest ones are in `test_slopes.py`: experts, batch norm, straight-through, reversal, clipping, a generator of its own.
Small Llamas, Mixtrals and GPT-2s, cut in three, passed every check, and a negated stage stopped at its first in 27 of 27 cases, in the stage that had the fault.
A check cost them 4 or 5 forward passes, so one in 133 or 167 microbatches is checked. A model that bends its gradient cost 9 to 80, and is checked that much less often.

On real processes, `scripts/checks/bad_volunteers.py attacks --peers 6 --stages 2 --noise 0.05 --steps 150 --turn 50`, one run each:

| From step 50, one member | Its gradients that counted | Final loss |
| --- | --- | --- |
| leaves | | 2.638 |
| negates what it hands in. Before, it was not named in 100 steps | 0 | 2.647 |
| negates its backward pass, and so what it passes back too | 17, until its next check | **2.722** |

Both stopped with the error, and the run went on without them. `--lies` leaves all to the guard, as before.

**Wrong guess:** that 16-bit weights could be moved like others. Short moves were rounded away, and a negated first stage of Llama passed. They are now rounded at random.
A first version called the loss again, and broke a test whose loss kept a count.

## What remains

- **A fault that begins in mid-run counts until the next check,** about 170 of that trainer's microbatches, or longer after a check that found no slope. Until a microbatch is computed twice, its gradient is in no way compared with anything, so only checking them all would end this, at 2.7 times the work.
- **A gradient that is wrong, but still points downhill,** or is scaled inside the pass. `0.1 * x + 0.9 * x.detach()` is such a pass, and is how GLM shrinks its embeddings' gradient. The trainer's own numbers are the same whether the run's other trainers have that line or not.
  So is any fault that bends only some layers. Such a member trains [another function](583-only-the-published-code.md), as one with a negated loss does, whose gradient is true. Published code rules those scripts out, and the guard stops sizes of over 5 times.
  **For these, a second machine's computation could tell, so they are a choice and no impossibility.** [It has since been made otherwise](741-a-known-answer.md).
- **In bfloat16 weights, zeros mostly give no evidence,** as rounding hides a random direction's slope. The guard names zeros.
- A check that fails, as for want of memory for a copy of the weights, only logs a warning.
- Only `Stage` has the check: no data-parallel wrapper does, nor a client of one's own.
