# What the fixes cost

Each of [the bugs](bugs/README.md) has its own cost in its file. This page has those that a user will notice. No fix was undone for its cost.

## Time

`swarmweave lab run SCENARIO`, on an otherwise idle machine of 32 cores: `394f3b0` and a later build in turn, three times each.
Figures are wait / floor from round 3 on, as median and worst. The first two rows are of the latest builds, though neither is the very last.

| Scenario | `394f3b0` | Later | Its build |
| --- | --- | --- | --- |
| `fast-16 --rounds 10` | 1.26, 1.38; 1.28, 1.32; 1.20, 1.30 | 1.26, 1.35; 1.24, 1.30; 1.25, 1.30 | `3d885aa5` |
| `commonweal-640-small --rounds 12` | 1.33, 5.61; 1.29, 1.68; 1.33, 1.84 | **1.35, 1.78; 1.31, 1.84; 1.34, 1.96** | `2a6cf466` |
| `fast-16`, earlier | 1.24, 1.27; 1.20, 1.25; 1.22, 1.26 | 1.22, 1.27; 1.22, 1.29; 1.19, 1.27 | `f7c78f89` |
| `commonweal-640-small --rounds 12`, earlier | 1.38, 1.84; 1.27, 1.65; 1.33, 1.77 | **1.44, 1.96; 1.34, 1.93; 1.37, 1.69** | `4286a928` |
| `attrition-80 --rounds 6` | 1.26, 1.37; 1.28, 1.37; 1.27, 1.37 | 1.27, 1.38; 1.28, 1.37; 1.28, 1.37 | `02f2ece3` |
| `fast-16`, earliest | 1.21, 1.29; 1.28, 1.32; 1.18, 1.44 | 1.22, 1.33; 1.23, 1.28; 1.21, 1.29 | `8ec27e4` |
| `commonweal-640-small --rounds 12`, earliest | 1.31, 1.82; cut off; 1.29, 1.70 | **1.41, 2.10**; cut off; **1.55, 1.80** | `8ec27e4` |

Among 16 peers the rounds cannot be told apart, though the latest whole runs took 56.3 to 56.7 s against 50.2 to 56.2. In `attrition-80` the median wait was 0.1 to 0.4 s longer, of 51, and the whole run 3% longer.
**With 640 on one machine, the median round was 1 to 3% longer in each of the latest pairs:** 7.12, 6.91 and 7.10 s against 6.88, 6.81 and 7.01. That is about as much as the runs of one build differ, but every pair so far has leant the same way.
The 5.61 is of a run in which one stage's floor was only 1.25 s for some rounds.
The earlier pairs had shown 3 to 6%, and the earliest 8 and 20%; in the worse of those the host withheld 209 s of processor time. The machine was 78 to 85% busy in all. The cause has not been looked for.
Two runs were cut off by the measurement's own limit of five minutes, and have no figure.
In every run that ended, every round committed, and every average was right to the bit.

- [The leader of 10,000](bugs/a-crowd-is-never-placed.md) takes 6.2 to 6.6 GB, where it once took 4.5.
- [Coding and decoding](bugs/coder-is-biased-beside-a-spike.md) take about a quarter longer, and a [heavy newcomer](bugs/heavy-newcomer-adds-noise.md) uploads its first bits twice.
- A pipeline's step [waits for one more write to the ledger](bugs/an-unheard-replica-taints-a-pipeline.md), an estimated 0.1 s.
- The PyTorch client's checks, whose fingerprint now reads its tensors twice, have not been timed again.
- A pipeline's stage [reads its weights twice for each microbatch](bugs/changed-replica-dies-unchecked.md): on one core, 8% of the passes at 128 tokens, and 1.3% at 1,024.
- Some layers' [buffers are read twice more](bugs/a-hooks-buffer-is-saved-one-step-behind.md) in each step, and [master weights are compared](bugs/a-starting-point-passes-for-master-weights.md) in each local step. Neither has been timed.

## Availability

- A stage whose holders are really gone [waits for the organiser](bugs/away-holders-lose-steps.md), and a pipeline waits with it.
- A ledger that a peer shows to be old [decides nothing](bugs/lone-old-disk-carries-on.md) until it has the right disk, or the organiser says `--force`.
  After an outage the coordinators first wait up to 10 s for their peers, and [a copied folder](bugs/a-copied-folder-passes-for-the-original.md) waits for all of them.
  A lone one that [has been off for over a minute](bugs/a-folder-left-behind-carries-on.md) needs `--force` if half of its peers are gone.
- A stage whose only state is a newcomer's [waits until its silent members are revoked](bugs/a-stranger-outwaits-a-sleeping-member.md).
- A peer that has restarted [can take a minute to stop](bugs/restarted-peer-leaves-in-a-roll-call.md).
- Steps of one or two members [wait for the archive](bugs/steps-wait-for-the-archive.md), and [`backup` waits for it](bugs/backup-the-archive-cannot-serve.md) too.
- `backup` [fails](bugs/backup-passes-on-one-word.md), and `export` with no coordinator [needs `--trust`](bugs/export-misses-a-tie.md), where the weights rest on one volunteer's word.
- [The deadline is kept](bugs/straggler-past-deadline.md), so more slow peers are dropped: 30 in place of 24 in 40 `dips` stories, on an early version of the fix.
- A pipeline loses a step for each replica that diverges or [stands still for a deadline](bugs/paused-trainer-splits-the-stages.md), and a run that restarts with under half of a stage [loses one](bugs/new-leader-commits-a-remnant.md).
  It also loses one when [its stages have counted different microbatches](bugs/paused-machine-splits-the-stages.md) though nobody died.
- A lagging stage that is down to one peer, with no archive and no newcomer, [aborts its steps up to the next plan](bugs/lagging-stage-skips-steps.md).
  And a plan [no longer always begins at one step](bugs/a-receipt-counts-a-peer-that-its-plan-does-not-place.md) in all stages.
- Those who return to a lone replica, or join it, [recompute up to 96 steps](bugs/lone-replica-is-believed.md), where they used to copy one state. A tie [waits for them](bugs/a-dissent-from-far-behind-is-ignored.md).
- A faulty replica that has recomputed [ties with the copies of a lost one](bugs/copies-outvote-a-recomputed-replica.md), and a step aborts, where it was outvoted.
- If a seat is silent when the leader changes, a pipeline's [step can be short, or abort](bugs/microbatch-numbers-jump.md): 5,302 aborts in place of 5,253 in 500 simulated seeds.
- Beside trainers that hang, [a step without weight](bugs/an-empty-hand-in-aborts-every-step.md) takes a deadline to abort.
- A stage of three [commits on two disks](bugs/an-owner-of-three-stops-a-stage-unnamed.md) where an owner used to stop it.
- The offer of a rollback [can come 20 s later](bugs/a-second-rollback-goes-too-far.md).
- An archive that is killed while it compares its first state [sets it aside, even the last copy](bugs/a-restarted-archive-sets-the-last-copy-aside.md), and somebody must put it back.

## Trainers

Some things that trained wrongly are now errors: [a hook that is added after the wrapping](bugs/late-post-hook-is-not-replayed.md), [a relative `input`](bugs/relative-input-is-another-file.md),
and [stages that share a name](bugs/stages-with-one-name-share-first-weights.md) in a run with `--weights`. `Peer.average` can raise `Stale` after a move. A stage in 16 bits [takes four more bytes a value](bugs/bfloat16-stage-loses-microbatches-in-its-sum.md).
A run whose model has [enums or objects in its configuration](bugs/a-configs-objects-compare-equal.md) goes on with a newer client, which does not compare them; one that a newer client begins refuses the older. With a factor, [some stages](bugs/a-factor-undoes-a-hooks-rate.md) need all their trainers on one release.

Beside several workers, [an idle peer saves its own, stale buffers](bugs/idle-peers-own-buffers-are-taken.md) of a home-made layer. Once the workers had died, a newcomer evaluated to a loss of 34.5, where the workers' means had given 0.004.
A follower that computes again [can lose one batch](bugs/a-liar-taints-a-followers-first-gradient.md). To count a batch, 8 samples are [read once on trial](bugs/a-batchs-shape-has-two-counts.md), and a stream that cannot begin again [loses them](bugs/the-collators-trial-eats-samples.md).

## Disks

What used to be deleted is now set aside, on peers, archives and coordinators, and stays until somebody deletes it. On a peer it counts against `--disk-mb`.
The archive keeps a few more states of each stage, and [more results beside a lone replica](bugs/archive-drops-the-way-back.md). A peer syncs one small file more for each step and each deal, and needs a file system that has locks.
After a member has died, keepers [hold its results for up to 1,000 steps](bugs/missed-commit-is-lost.md), while there is room. On Linux a lone coordinator keeps [a small file in memory](bugs/an-old-disk-is-put-under-a-running-machine.md), outside its folder.
A lone replica keeps [one more large state for 16 steps](bugs/lone-replica-is-believed.md), and the savers of a leading stage [a third small one](bugs/a-stage-ahead-is-archived-unchecked.md) for a while.
A small disk [keeps fewer results](bugs/old-results-fill-a-small-disk.md), so a peer that was away may have to fetch the state, and a slow joiner [a second one](bugs/light-results-leave-no-room-for-a-state.md).

## Protocol and formats

The protocol is version 7, and no earlier one is spoken, so [a run is upgraded all at once](bugs/upgrade-from-6-waits-for-ever.md). Receipts, reports, orders, shifts and the local API have new fields, and
the local API has the new error `gone`. Coded bytes are others, though old ones still decode. Folders have new files, and states have new names.

Folders of `394f3b0` and `4ce75f1` are read. Of 17 runs that were upgraded from them, 13 went on, and four waited for holders that had been killed while the archive was behind. That found [one bug](bugs/upgrade-then-tie-voids-all-states.md).
Going back to an earlier build on folders that the new program has written has not been tried.

## Protocol 8

What [checkpoints](130-checkpoints-that-the-ledger-names.md), [the guard](117-weighing-gradients.md) and several addresses cost a plain average: `fast-16` with seed 4242, `6bd6e28e` and `df14f43e` in turn,
on a machine of 32 cores that ran nothing else. Every answer was right, and no run was overloaded. That scenario has no state, so the guard judges nothing in it.

| | Median wait / floor | MB sent |
| --- | --- | --- |
| `6bd6e28e` | 1.354, 1.288, 1.222 | 19,467, 19,451, 19,455 |
| `df14f43e` | 1.309, 1.252, 1.265 | 19,463, 19,469, 19,454 |

There is no difference beyond the runs' own.
