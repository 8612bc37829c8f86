# A peer's side of checkpoints

**Problem.** The old `holder` kept, for every file, what spoke for it and against it: vouched, agreed, traced, copied, contradicted, and the word that it rested on.
It had to, as any file might be copied. The archive had a second implementation of the same fetching and keeping. Once the ledger names the model, a file is one of three things:
named, this trainer's own save, or fetched and not named yet. Only the first two are ever loaded.

**Chosen.** Two pure packages, which volunteers and the archive share.

- [`shelf`](../internal/checkpoint/shelf) is one disk's files and results. It fetches what it is asked for, for as long as it is asked, and deletes by the advice's floors.
- [`replica`](../internal/checkpoint/replica) leads one trainer. Every reason to go back is one *errand*: a range of steps to begin from. Its first leg is given only when the file and all results are on the shelf.

All I/O but a trainer's own reply is a *chore*, done in the background. The old code sealed files and read receipts inside `catch_up`, which a custodian with no trainer never calls.

## Rules that replace cases

| Old cases | Rule |
| --- | --- |
| Stuck, hopeful, patient, only witness, strays, passing a giver over | A state or result that has given nothing for 3 s is an obstacle, with a time. The way is taken whose last obstacle is oldest, and among those the cheapest. So ways take turns, and the trainer is told after 20 s. |
| The conductor keeps whatever a joiner has begun to fetch | A holder keeps one old file while somebody asks for it. A fetcher's begun file stays a way. |
| Orders read after a sleep delete nothing | A named file goes only for a floor above it, or for a newer checkpoint in the same advice. Old advice has neither. |
| Holders that are heard go before a step's dead members | Custodians are asked first. |
| A result's stage is guessed after a restart | A span counts a result only by its receipt's digest. |

**Ways are priced by all results up to the goal, even those on the disk.** Pricing only the missing ones would have a restarted trainer replay 30 steps from an old file beside its own save of the last.

**After a second computation, a lone trainer goes back to its first**, unless the bytes were equal. A replay has no forward passes, so its running statistics are stale.
It does not wait for the verdict, as a save may be skipped, and a step trained meanwhile would be saved on top of the stale ones.

## Checking each chunk

A digest is the hash of the chunks' hashes. A fetcher first gets that list, the *index*, and checks it against the digest. The index travels as an ordinary copy, named by the digest's complement, so the wire has no new frame.

| Option | Why not |
| --- | --- |
| A Merkle proof with each chunk | It needs another digest, and stored files are named by this one. |
| The list in the ledger, or in the advice | 3.8 MB for a stage of the real job, to each joiner, over the coordinators' links |
| **The list from the holders** | Chosen. It costs a round trip and 0.2% of the bytes. A false list is found only when whole, and is then fetched from one holder at a time. |

Six holders in one process, of which some spoil every chunk. These are the bytes fetched, over the state's size, in one run each, as they do not vary:

| State | Liars | Checked whole | Each chunk checked |
| --- | --- | --- | --- |
| 1 MiB | 0 | 1.000 | 1.002 |
| | 1 | 3.0 | 1.06 |
| | 3 | 5.0 | 1.19 |
| 256 MiB | 0 | 1.000 | 1.002 |
| | 1 | 3.0 | 1.002 |
| | 3 | 5.0 | 1.003 |

A liar costs the chunks that it was first asked for, and not just one, as several requests are under way. With no liar, 256 MiB took 391, 240 and 238 ms of processor time, against 367, 217 and 217 ms.
Results are still checked whole: their holders have no index, and a round trip for each would slow a replay.

## Joiners

The release gave a joiner a keeper's save of the last step. A checkpoint is older, so more results follow it. In `joiners-80` (80 peers, a state of 3 results, 1% churn a minute; one run each):

| | Median joiner works after | Worst | Longest step |
| --- | --- | --- | --- |
| `6bd6e28e` | 12 s | 24 s | not noted |
| Checkpoints, at first | 20 s | 39 s | 28 s |
| With the three changes below | 11 s | 24 s | 14.5 s |

- Results are fetched while the trainer loads, and while its peer waits for a seat. One joiner had stood idle for 11 s.
- As many results are under way as the link brings in 4 s. One at a time, they had used a quarter of it. Counting only the chunks that are still missing kept a joiner on a trickle out for good, in the simulator.
- A small state whose results have 1 MiB or more gets the interval of a large one, up to 16 steps: here 4.

The three were not measured apart. Beside a lone member a joiner still replays from the last settled checkpoint, which may be 96 steps back, and on a slow line that takes minutes.

With four peers on loopback, a joiner counted after 1.3 s with a state of 1 MiB, and 6.0 s with 300 MiB. The release took 1.0 s and 10.4 s. That is one run each, on a busy machine.
A custodian's folder then had 1,243 MB, where the release's had 545 MB.

## What was wrong at first

- A save that was asked for twice arrived late, and passed for the second computation. A step is now asked for once in each state's line of descent, and only a replay's save is a second one.
- The second computation began from the member's own checkpoint of a state that it had given up as wrong, and so disagreed for ever.
- Saves of aborted steps pushed out that of the last step that changed anything.
- An archive showed the sketch of the step that it was replaying, beside the step that it had reached. Every trainer was then unlike it.
- A stopped volunteer still reported a trainer, so the conductor kept its peer for 60 s, for a second computation that nobody was left to make.
- A file that was let go while it was being synced passed for a full disk.
- When a result was lost, a second computation began from a checkpoint that had been computed once. The two agreed, and a wrong state was settled. Such a stage now stays at "once" until the organiser decides.
- A restarted trainer took its own save past a lost result, and trained on alone while the sound replicas were stuck. It now waits, unless that step had no other member. This costs a restart the reading of the results since the checkpoint.
- Every load excused the receipts so far, as they speak of the state that is given up. But an own save is that state, so a restart cleared a refusal, and 59 steps were committed on wrong weights.
- An archive that found a checkpoint unlike its own state replayed first, in case the mishap was its own. It did so from the members' checkpoint before, came back with their fault, and agreed. It now replays only from what it has computed or audited, and objects if it cannot.

The simulator found the first four, real processes the fifth, reading the sixth, and checks from outside the last four.
