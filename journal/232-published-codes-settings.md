# Who says what published code's settings are

## The problem

The first trainer that claimed to run newly published code gave its settings, and all others had to match. A hostile member is ready before any honest one has started torch.
In a trial it gave a rate of 1,000. Both honest trainers were refused, and it committed three steps alone. So one key could choose the model at each `publish`.

## Options

| Rule | |
| --- | --- |
| `publish` signs the settings | It would have to run the script, and so build the model, on a coordinator. |
| The archive's script gives them | Not every run has one, and it changes its script only at the edition's first receipt. |
| Settings bind once three keys have given them | Three keys are as easily first as one. |
| **Refuse no trainer of the published code for a setting that an edition may change** | Chosen. The code is signed and its packages are pinned, so its own settings are the right ones. |

The first three were weighed on paper. The ledger still needs settings, for volunteers' own scripts and to say what the next edition changes. It counts each key's first word,
and goes by the most keys, until 16 agree.

## What it costs

Published code whose settings depend on the machine is no longer refused at the start. Its replicas part, and the sketches find that, as they do for a hook.
`set --recipe-from` binds all trainers to one peer's settings as before.

Hostile keys that outnumber those of the code's trainers, or 16 that are first, can still have volunteers' *own* scripts refused. If they also guess a setting of the next edition, that is taken to be unchanged.
Before a run's first step, the first trainer still gives the tensors and the optimizer's class.

## What went wrong

The PyTorch wrappers have a rate that was set by hand refused by giving it as a setting. The new rule would have let that pass. Under published code it is now named as one that no edition may change.
