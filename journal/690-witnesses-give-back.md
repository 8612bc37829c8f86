# Witnesses give the ledger back

**Problem.** A peer could prove that the ledger had lost a step, and the only way on was [to give that step up](bugs/witnesses-give-no-receipts-back.md). A restore from last night's backup did the same to a day's work that 640 machines still had.

**The rule.** Whoever can show the loss can also mend it.

1. A coordinator seals the whole of each receipt that it hands out, with the deal and the controls' version as they were once it was stored. That is its *proof*.
2. A peer syncs the receipt before its testimony, and both before its trainer has the result. An archive is sent every stage's.
3. Every peer also copies the records that steps rest on: recipe, first weights, controls, editions, keys for code, checkpoints, bans and the last eight plans. An archive copies the code too. A sealed *inventory* names them by digest, so only changes travel.
4. While the ledger is old, peers offer all that to each coordinator, which holds it in memory. `swarmweave recover` writes it, under a new epoch and a fresh plan.

The ledger stays old until it has all that anybody testifies to, and a roll call of the recovered plan would end. Each write leaves it sound, so the command can be killed or repeated, and a later `--force` gives up only the rest.
Nothing is pardoned: a witness that comes later with more stops the run again. Trainers do not restart, as their history is still the ledger's.

`coordinator --recover` and `restore --recover` start from the disks that `--force` and `restore` would, without the pardon.

## Options

Only the last was built.

| Way | Why, or why not |
| --- | --- |
| The archive keeps a running copy of the ledger, and recovery is a restore | A copy trails by a step, which is just the one that is lost, and a run may have no archive. A restore also ends invites and joins the coordinators again. |
| The archive is a raft learner | It would need the run's key, and open ports to the coordinators. |
| Only the last receipts come back | A volunteer replays from its last checkpoint after a reboot, and needs each receipt since. Editions would go back. |
| Peers fetch receipts after the step | The coordinators may die between the announcement and the fetch. |
| **Receipts are pushed with a proof, and the slow records are fetched** | One more sync and about 100 bytes a step for a peer, and one small call, which no step waits for. |

## Why it takes a command

Take an old disk that a witness has shown up. In one history its successor is destroyed. In the other the successor is only switched off, or runs at an address that this witness cannot reach, and has later steps.
The coordinator and the witnesses that call are alike in both. Going on is right in the first, and decides steps twice in the second. Only the organiser knows where her folders are.

## What remains

A step that a witness can prove is given up in three cases, by `--force`, after `recover` has named it. The one exception is in the first.

- **It was decided twice,** which [takes a roll call that no witness attended](541-the-archive-is-a-witness.md#what-is-impossible). One outcome must go. `recover` sees this by the receipts' hashes, and writes nothing.
  Where no witness has the steps between, it cannot see it, and the witnesses' branch replaces the ledger's.
- **Some stage of a pipeline has no witness of it.** Then nobody has that stage's result either.
- **It cannot be given back:** the witness's disk has damaged or not taken the receipt, an earlier release gave it, or no witness had copied its edition. An edition is copied within a second, and begins only after a checkpoint.

What else may be lacking is named too: a ban or a change of the controls in the last second, and without an archive the published code, which `publish` stores again.
The place in the data is that of the last proof or the last deal that a witness shows. Samples that were dealt after the last step to peers that are gone are dealt again, and were in no step.
Receipts that no witness has count as pruned, so their members' credit is lost. In a stage of over 256, only an archive has more than a group's excerpt.

**Tests.** On real processes, three coordinators go back over an edition and a rewind, and the running trainers end on the bytes that one process computes. A pipeline whose ledger goes back to before its recipe goes on from an archive alone, with new peers, at the same place in its data.
Another goes on under its running trainers. Six tests in Go cover an absent witness and its deal, a damaged receipt, a gap, a revocation after a restore, a fork, and an archive with three old images.
