# Editions: changing a run's code and recipe

## The problem

Another weight decay or batch took a new run, with new invites and no credit. The hard part is the replay: a joiner, a lone member's
second computation and the archive all apply old results again, and must do so as it was done then. No recipe shows a hook, or a
schedule's function.

## Options

| Rule | Why not, or why |
| --- | --- |
| Put each setting in the receipt, as the learning rate's factor is | A case for each setting, and none for code. |
| Keep old settings in the saved state, and switch at a step | The same for a `LambdaLR` or a hook. |
| Pause for a checkpoint, which everybody then loads | 640 homes would each download gigabytes that they have in memory. An archive that lags, or a replica that must replay from an earlier settled checkpoint, crosses the change all the same. |
| Name the edition in each receipt, and never pause | Volunteers' own scripts cannot go back, so they need a checkpoint there. So does a rewind that gives up only the new code's steps. |
| **Both of the last two** | Chosen. The receipt makes it right, and the checkpoint makes crossings rare. |

Only the last was built.

**Only a trainer of a step's edition computes it, or applies its result.** One that comes to another's step saves, and gives way. The
peer says which code is to run, and goes on with the next trainer as if it were the same one. Aborts and rollbacks need no edition,
or broken code would be needed to undo itself. The edition is part of the history.

The trainer that loads another edition's state asks the ledger which settings differ, and takes only those from itself. Taking all
would reset what optimizers such as Prodigy count in their groups.

Microbatches, noise and target are in no state, so they are plain controls. Plans carry a sum, by which microbatches are numbered without a gap.

## What it costs

With one volunteer and four weights on loopback, on a busy machine, the edition began 1.0 and 1.1 s after `publish`. The next commit
came 9 s later, which is torch starting. It was not measured with a large state, where the pause lasts until three disks have the checkpoint.
With overlap the first step aborts, as no new trainer has the state of two steps before.

## What went wrong

`swarmweave lab sim --editions` adds changes, take-backs and rewinds to any training story. It found these:

- An edition began after step 1 without a checkpoint: no receipt had yet said that the run has a state.
- Preferring ways that cross no change, whatever had failed, left a stage waiting for a lost file beside the results that lead to it.
- A new trainer began with a later save, which was the very state that the replay was to replace. Or it forgot that it had replayed, and went back for ever. So a handover keeps the replay's goal and lineage.
- A second computation that crossed a change went on from the first one's save, and so shared its steps: 8 of 300 seeds. It now has a save of its own. The judge told such saves apart only by their bytes, and now goes by the file.
- Asking for that save by saying `current` had a trainer hand in from amid a replay.

Real trainers showed one more. The sketch has the learning rate, so a new trainer was unlike the archive's old one at the same step, and
the step aborted. Until its first update, a trainer now sketches and saves the settings that it has loaded.

The audit found that the archive thinned the checkpoint of a change away like any other, so a late rewind to it failed. The last three are now pinned.

Code that fails takes every peer down with it, so no plan can halt the run for the take-back. A deserted run needs none.

Just before `b7fe3e25`, 710 of 710 seeds pass with editions: 350 of `training`, 200 of `states`, 100 of `archive` and 60 of `ties`.

[A second reading](228-breaking-editions.md) has what was found later, and what is left.
