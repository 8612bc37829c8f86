# What the fixes cost

Each of [the bugs](bugs.md) has its own cost in its file. This page has those that a user will notice. No fix was undone for its cost.

## Time

`swarmweave lab run SCENARIO`, on an otherwise idle machine of 32 cores: `394f3b0` and `8ec27e4` in turn, three times each.
`8ec27e4` has the fixes of all the proved bugs, but not all that their reviews added. Figures are wait / floor from round 3 on, as median and worst.

| Scenario | `394f3b0` | `8ec27e4` |
| --- | --- | --- |
| `fast-16` | 1.21, 1.29; 1.28, 1.32; 1.18, 1.44 | 1.22, 1.33; 1.23, 1.28; 1.21, 1.29 |
| `commonweal-640-small --rounds 12` | 1.31, 1.82; cut off; 1.29, 1.70 | **1.41, 2.10**; cut off; **1.55, 1.80** |

Among 16 peers nothing can be told apart. **With 640 on one machine, the median round is 8 to 21% longer.** The machine was 85% busy in all those runs,
and in the one of 1.55 its host withheld 209 s of processor time, against 8 to 15 s in the other three. The cause has not been looked for.
The second run of each build was cut off by the measurement's own limit of five minutes, and has no figure.
In every run that ended, every round committed, and every average was right to the bit.

`attrition-80` has not been timed again. Nor have the PyTorch client's checks, whose fingerprint now reads its tensors twice.
With 2,500 made-up volunteers, the leader took as much processor time as before, but 2,349 MB in place of 1,835, in one run each.

## Availability

- A stage whose holders are really gone [waits for the organiser](bug-away-holders-lose-steps.md), and a pipeline waits with it.
- A ledger that a peer shows to be old [decides nothing](bug-lone-old-disk-carries-on.md) until it has the right disk, or the organiser says `--force`.
- [The deadline is kept](bug-straggler-past-deadline.md), so more slow peers are dropped: 30 in place of 24 in 40 `dips` stories, on an early version of the fix.
- A pipeline loses a step for each replica that diverges, and a run that restarts with under half of a stage [loses one](bug-new-leader-commits-a-remnant.md).
- With `--max-norm`, [a stage of two](bug-a-late-trainer-stops-a-bounded-pair.md) aborts for as long as one of them is late.
- A lagging stage that is down to one peer, with no archive and no newcomer, [aborts its steps up to the next plan](bug-lagging-stage-skips-steps.md).
- Those who return or join [recompute up to 32 steps](bug-a-mishap-ties-for-ever.md), where they used to copy one state.

## Disks

What used to be deleted is now set aside, on peers, archives and coordinators, and stays until somebody deletes it. On a peer it counts against `--disk-mb`.
The archive keeps a few more states of each stage. A peer syncs one small file more for each step and each deal, and needs a file system that has locks.

## Protocol and formats

The protocol is version 6, and version 5 is not spoken, so a run is upgraded all at once. Receipts, reports, orders and the local API have new fields, and
the local API has the new error `gone`. Folders have new files, and states have new names.

Folders of `394f3b0` are read. Six runs' ledgers and their backups went on with the new program, and so did the peers and archives of a pipeline and of a run with a target, whose exports were the same bytes.
Going back to `394f3b0` on folders that the new program has written has not been tried.
