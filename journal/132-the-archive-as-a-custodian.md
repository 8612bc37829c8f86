# The archive as a custodian

## The problem

The archive used to decide for itself which volunteer's state to believe. It kept nine kinds of record beside each file, probed savers, and had a way back for every lone replica's word.
An export with no coordinator could not tell whether a tie had taken a word back, so it needed `--trust`. It had two recent states, so after a loss spike the good model was gone.
And it could not apply a result, so the last step was lost with the last trainer.

Once [the ledger names the checkpoints](130-checkpoints-that-the-ledger-names.md), none of that is the archive's to decide.

## What it is now

One shelf and one replica for each stage, as a volunteer has. `checkpoint/archiver` adds deposits, older checkpoints and the ways to backups. A disk records only where a file came from, and an own save's sketch.
With a script, each stage has a socket of its own, and the same replica leads that script.

## Decisions

**Which older checkpoints stay.**

| Option | Why not, or why |
| --- | --- |
| Those whose steps are multiples of a growing power of two | A rest, a pause or an abort makes a checkpoint of any step, so the multiples may not exist. Not built. |
| The last N | After a slow poisoning all N are bad. Not built. |
| **Delete the one that leaves the least gap for its age**, while that gap is under a quarter of the age, or the budget is exceeded | It needs no state, takes any steps, and degrades evenly under a budget. |

Of 300 checkpoints, one every second step, 33 stay with no budget: the last ten, and then about four for each doubling of the age. The oldest goes last.
Settled checkpoints are thinned first, with the whole budget. Those of one machine, and those that lack a stage, get what is left, so a liar's cannot push a sound one out.

**The default budget.** A fixed number is too much for a small disk, and too little for the real job's 15.6 GB a checkpoint. Half of the free room was the first idea, and is wrong:
any other program that fills the disk for a minute would have the archive delete its whole history, which nothing can bring back. So the history grows to half of the room, and never shrinks for want of it.
A full disk then stops the copying and says so, as before.

A second wrong guess: an equal share of that budget for each of several independent stages. On a full disk the larger stage lost its excess, which lowered the total, and so on. Each now goes by what it has itself.

**Starting and scrubbing.** Thirty checkpoints of the real job are 470 GB. To read them all before the first report would keep a restarted archive away for many minutes, and stretch a round of scrubbing to half a day.
So it reads the newest four states of each stage, goes to work, and reads the rest meanwhile, with no budget until it has. Each round of scrubbing takes one older checkpoint.

At first it also traced its files in the ledger one by one, those that a rewind had set aside too. With 200 of them and round trips of 65 to 260 ms, each restart took 30 to 50 s, and an export missed the end of a run.
Now one receipt for each stage disposes of all that was given up, and the others are traced 128 at a time.

**First weights** that have given way are set aside only once a step has committed. Going by the advice alone, the archive threw its own away when an advice crossed its offer.

**The archive's own floor.** A volunteer deletes by the conductor's floor. An archive that has failed to get the newer checkpoints would then delete the results that lead on from the ones it has.
So it goes by the last two that it holds. On a full disk it gives those results up, since they may be what keeps a newer checkpoint out.

**Backups.** The pin used to begin at the run's step, and the archive chose a state. Now it begins at the newest settled checkpoint that the backup's ledger has.
A wrong guess: that the newest checkpoint up to the backup's step would do. A checkpoint of that very step is often written after the backup, when the run rests. The restored ledger does not name it.
The test that restores one backup twice found this in `restore`, which pinned by the step: the second restore had no way on.

**Records.** Each is a file whose name ends in a hash of its bytes. A damaged one is written again from memory. If one is damaged at the start, no unnamed state is deleted in that life.
They come with the advice, and not by a request of their own, so the pure part needs no I/O for them.

**`average` in the archive's script** fails as `stale`, and does not wait for the step's result. A script that waited there could not be asked to save when the run rests. Every documented loop goes back to `catch_up`, which waits.

**A script with another recipe** is refused by itself. A volunteer's peer leaves the run for that, but the archive goes on storing.

**Older folders** are not converted. A name without `own-` or `fetched-` is an older release's, and its records are read once to tell whether that had borne it out. An unsealed one is renamed when it is opened,
or sealing it would make it pass for borne out. The folders in `internal/test/outside/testdata` were made by the three older builds. Each goes on in six ways: whole, from the volunteers alone,
from one volunteer, from the archive alone, with a script, and from the backup.

## Trials

All on one busy machine, over loopback.

| Trial | Result |
| --- | --- |
| 4,521 steps of two trainers, with a storing and with a computing archive; then a restart, `rewind --to 20` from beyond the ledger's receipts, a newcomer, and a restore of the backup of step 20 | 35 checkpoints stayed, and 19 to 31 results at each look. All weights were true. It showed that a file which is let go while it is being synced passed for a full disk. |
| A PyTorch pipeline of `6bd6e28e`, killed at step 28, upgraded, backed up at step 71, and restored with new volunteers and a computing archive | The exports after 70 and 90 updates were within 1.2e-7 of one process's. |
| `export` with no coordinator, from a folder of four checkpoints, the newest or the oldest | 0.03 to 0.04 s for a state of 1 kB, and 1.4 to 2.3 s in 60 MB of memory for one of 537 MB |

## What was given up

- An archive that is behind no longer fetches a failed backup's steps below the floor. That backup has said that it failed.
- An older archive's state is exported by the records in its folder. A revocation or a tie that came while that archive was off is no longer asked of the ledger. A note says that no checkpoint names the state.
- `export` does not check a record's seal, as the folder has no secret. It checks the files against the record.
