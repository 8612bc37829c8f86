# Looking ahead, and the same options in the frameworks

## The problem

In [the first race](81-training-behind-the-labs-links.md), overlap used 94% of the compute and still lost: 122 to 139 s to the
loss, against 66 to 73 s without it. Its steps were a third shorter, but it needed 23 to 25 of them in place of 9.
The batches were as large, so the fault was in the gradients, which were nearly all taken at the weights of the step before.

## What an old gradient does

It finds the way that the step under way has already found, and the two overshoot together. A lower rate only hides that.
We replayed the race in one process, with eight peers that have 88, 88, 44, 44, 22, 22, 6 and 6 samples. These are the steps to a
held-out loss of 2.9, for two seeds.

| While a round is under way, a peer computes at | AdamW's rate and first beta | Steps |
| --- | --- | --- |
| (it waits: no overlap) | 3e-3, 0.9 | 8, 10 |
| the old weights | 3e-3, 0.9 | not within 31 |
| the old weights, with the first race's settings | 1e-3, 0 | 24, 23 |
| those, plus their last change | 3e-3, 0.9 | 27, 29 |
| **those, after a step on its own gradient** | 3e-3, 0.9 | **11, 13** |
| the same | 2e-3, 0.9; and 3e-3, 0.7 | 12, 13; and 10, 13 |

The first race's journal called the fourth row the better design. That was wrong: it repeats a change that is known, where what is
missing is the news in the gradient under way. A peer has a sample of that news, which is its own hand-in. And the peers with the best
samples are those that count most in the next average.

So a peer that has handed in steps a copy of its optimizer on its own gradient, and computes at those weights. Before it applies the
average it puts the run's weights back, bit for bit. Nothing in the protocol changes, and a lone peer now trains exactly as it would without overlap.

- **The copy has no hooks**, since a hook may count steps or keep a moving average.
- **A guess with a NaN is not used.** The next gradient would be NaN, and so the guess after it, for ever.
- **Putting the weights back could hide a loop that changes them**, which used to be an error. So a guess has a fingerprint, and one that was changed stays for the seal to find.
- The model could have held the guess only during a forward pass, by a hook. But Lightning calls no `forward` of its module, and a loop that bypassed
  the hook would have had old gradients and no warning. An evaluation that wants the run's weights asks for them, as the race's does.

**DiLoCo keeps its own guess.** It goes on from its own change, and I hoped to delete that for the general rule, an outer step on that change.
That was worse in six pairs of six: 2.65, 2.62 and 2.68 against 2.60, 2.60 and 2.59 with an outer momentum of 0.9, and by 0.01 with 0.5.
The two now share everything but the optimizer that guesses, and DiLoCo needs one copy of the weights fewer.

## The race again

`scripts/benchmarks/training-race/run.py` is as [before](81-training-behind-the-labs-links.md#the-race), but goes on to a second loss, and
Swarmweave has the same optimizer settings with overlap and without. On an otherwise idle machine of 32 cores, each seed took the first three ways in turn,
in another order. The three seeds and the last row ran side by side, and at most 0.28% of the packets were late.

![Validation loss by the second, in every run](../docs/training-race.svg)

| | Seconds to a loss of 2.9 | To 2.6 | A step, s | Of the summed compute, used |
| --- | --- | --- | --- | --- |
| **Swarmweave with overlap** | **60, 70, 61** | **124, 129, 131** | 4.9 to 5.0 | **94% in each** |
| Swarmweave | 61, 75, 71 | 150, 155, 155 | 7.3 to 7.7 | 56 to 59% |
| hivemind 1.1.12 | 120, 108, 113 | 247, 239, 236 | 10.6 to 11.2 | 40 to 42% |
| hivemind with overlap | not reached in 3 minutes: 3.7, 3.1, 3.1 | | 15 to 30 | 33, 59, 53% |

[The raw figures](../docs/training-race.jsonl) have each curve. Overlap now wins with every seed, by little at first and by a sixth later. It still takes
four or five more steps to 2.6, so 94% of the compute is not 94% of the learning. hivemind's overlap is as unsteady as it was, and has the settings for old gradients.

Two earlier runs of the first seed shared their machine with a load of about 110. With overlap it took 62 and 140 s and used 75%, and without 67 and 169 s.
All this is one small model, in its first 25 steps. How good a guess is among hundreds of peers, each with a tiny share of the batch, was not measured.

## The frameworks

The global batch, overlap and local steps worked only in a loop of one's own. `DiLoCo` is now a torch optimizer as `Optimizer` is, and
`Trainer` and Lightning's callback take all three as options.

| Question | Options | Chosen |
| --- | --- | --- |
| What is a framework's step under DiLoCo? | An outer step, or a local one. | A local one. The schedule, the warm-up and `save_steps` then mean what they meant, and only one option changes. |
| What does `Trainer`'s global batch count? | Samples, with a second figure to average, or the weight. | The weight, which is tokens for a language model. A batch that outweighs the whole of it gives a warning, as that is how the mistake shows. |
| A global batch of local steps | Each peer takes as many as its time allows. | Declined. The changes would be of different lengths, and their mean is no longer DiLoCo. |
| Any of them in a pipeline | | Declined, each with [its reason](../docs/pipeline.md#overlap). |

`Trainer` had two habits that a global batch breaks. It works out a number of epochs from `max_steps`, and would have ended a fast peer's training
early. And it would have evaluated and saved after every batch for as long as `global_step` stood at a multiple.

`python examples/frameworks.py` goes through a kill, a resume and a late join. These are the distances from one process, over the way that training has come.

| | `--global-batch 40` | `--local-steps 3`, against a plain DiLoCo |
| --- | --- | --- |
| `Trainer` | 1.5e-7 | 3.6e-7 |
| accelerate | 1.7e-7 | 8.4e-7 |
| Lightning | 1.3e-7 | 3.9e-7 |

Overlap through a join is compared only in our own loop, in `test_slow_lines.py`. In the frameworks it is compared for a lone peer.
