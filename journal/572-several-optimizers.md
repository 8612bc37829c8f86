# Several optimizers as one state

## The problem

torch's Muon takes only matrices, so a language model needs AdamW beside it. The wrappers took one optimizer. A script that stepped the other itself [spoilt its run](bugs/muon-beside-adamw-spoils-the-run.md), and a small class that joined them [lost their moments](bugs/unsaved-moments-split-the-replicas.md).

## The options

They were judged by argument, and only the last was built.

| Option | |
| --- | --- |
| A list in `Part` | Saving, sketches, seals, editions, the frameworks and the archive's format would each need a loop, or a new layout. |
| One optimizer that lends its groups and state to the others | A load replaces both, so the script's own schedulers would be left with the old groups. And a member's own `state_dict` would be passed over. |
| **A view: `Joined`** | The members keep their groups, states, hooks and schedulers. The view shows them in torch's form, so a state file is as before, and so is all that reads one. |

Only what asks for a class or for hooks looks at the members: the factor, fused kernels, buckets, the look-ahead's copies and the recipe, which names each group's class, as in `Muon+AdamW`.
Each wrapping joins a list anew, so what is remembered of an optimizer from one wrapping to the next is kept by its members.

`test_joined.py` compares each way in with one plain process that steps both optimizers itself. The weights are the same to the bit, through a restart and a factor too.

## Weights of no optimizer

A recipe is fixed at the wrapping, before any gradient. So the first recipe of a stage is declined if a weight has `requires_grad` and no optimizer. A run that has its recipe goes on as it is.

## What it costs

A part has one tolerance for rounding, that of its coarsest arithmetic. So beside Muon, AdamW's moments may differ by 0.1 in place of 3e-5. Its counts of steps stay exact.
