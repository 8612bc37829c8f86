# The storms of the repairs

**Problem.** [New rules](750-one-fault-no-abort.md), [parcels on disk](761-parcels-on-disk.md), [shared memory](762-activations-in-shared-memory.md), [the jury](741-a-known-answer.md) and [persons](810-one-person-one-voice.md) changed the step. A model that wrote none of that checked the promises from outside.

**Method.** That of [the last storms](710-the-storms-of-the-new-step.md), on seeds 83001 to 83021 and builds from `511e8d91` to `14a8054b`. Each seed ran once, with four to nine peers, for two to six minutes. The machine's load was 4 to 155.

That made 21 swarms in all 13 modes, with 843 faults. **None of 5,945 recomputed averages was wrong**, and none of 21,500 replies had other bytes. Of the pipelines' steps, 1,731 committed and 13 aborted.
The faults include the short pauses in which disks were imaged. This is a seventh of the last storms' pipeline steps.

## The promises

The numbers are those of [the list](lists/promises.md).

| Promises | Result |
| --- | --- |
| One outcome, the same bytes, the weighted mean, slices and plans: P1 to P4, P7, P8, P18, P19, P35, P36, P38, P173, P174 | Held |
| Each microbatch once, in all stages or none, with the gradient of its own output: P9, P41, P42 | Held, with 197 repairs and 293 answers of `other_output` |
| No pass on wrong weights counts: P45, P57 | Held. 1,739 counted passes were on the newer base |
| Shared memory | Held for 90,508 inputs, though the trainer overwrote each room as soon as it had it back |
| Kept parcels | Held through 29 deaths, while their files rotted, shrank, vanished or filled a disk, or were left alone. Some repairs then repeated passes |
| One bent trainer outvotes no sound one | Held in 8,084 findings. In a stage of two the bent one was at times the older, and so the one to work, as the manual says |
| A wrong update costs no step in a stage of three | Held: 55 of them, no abort, and at most 3.7 s between commits |
| A collapsed uplink costs no step | Held in 9 falls in stages of three, and 10 of 11 in stages of two. The longest gap without an abort was 16 s |
| The hard end: P22 | Held. 17 of 5,985 rounds passed the deadline itself by over 2 s (P5) |
| Disks: P27, P170 | Held as the manual words them. In 44 commits a member had no copy, and each was `unconfirmed` |
| The ledger, checkpoints, exports and credit by person: P10, P50 to P52, P69, P71, P130, P148, P171 | Held. One replica that was made to err loaded its own save after a restart, and was dropped as `diverged` |
| The last step can be exported: P64 | **Refused once**, as [a stage had been left with one machine](bugs/a-short-absence-leaves-a-stage-of-one.md). The archive had the step |
| One volunteer's fault aborts no step: P6, P12 | **Broken twice**, in the first two rows below |
| Not exercised | PyTorch, a ban of a person, lines that are slow throughout, `recover`, `resize`, upgrades, and stages of over eight |

## Every abort of a pipeline

| Steps | Cause | Seeds |
| --- | --- | --- |
| 1 | `round failed`: [an uplink collapsed in a stage of two](bugs/a-trickle-of-an-uplink-aborts-a-stage-of-two.md), 7 s after the other's had recovered | 83002 |
| 1 | `no worker`: [the planner had left a stage with one](bugs/a-short-absence-leaves-a-stage-of-one.md), which was unplugged for 6 s | 83012 |
| 4 | `round failed`: each member of the stage was gone or had a full disk | 83004 |
| 3 | Every worker of a stage was struck: two as `no worker`, and one as `round failed` | 83003, 83008 |
| 2 | `no worker`: a partition cut the leader and its majority from the workers, once for only 3 s | 83010 |
| 1 | `round failed`: the archive died amid the round of a stage of two | 83008 |
| 1 | `tainted`: a wrong update was a tie, in a stage that revocations had left with two | 83003 |

The other modes had 49 aborts, all in whole storms: 29 for want of a trainer or a weight, 14 with under half in time, three for want of disks, two with nobody to aggregate, and one rollback.
Most of the first were steps that a stage skipped after its disks had been wiped. The judge puts eight of those under P6, as they were decided once the faults had ended.
Three logs had errors, which asked to check a firewall amid pauses and a throttled coordinator, and named the archive while it was down.

## What changed in the checker

No limit changed. The judge has four changes.

- With overlap, a pass may rest on the true state after *n* - 1 as well as *n* - 2. The rule's author wrote that change, and it was read here.
- A pass that answers `other_output` is kept, and must have a forward pass before it. Its gradient never counts.
- A sound trainer must never be `outvoted`.
- With personal invites, a line of credit is held to the sum of that person's machines.

The trainer now shares memory, returns a hash of each output with its gradient, calls some random passes repeatable, lags to the newer base, and answers the jury, though it works on whatever the finding. One new fault spoils kept parcels.

**It still fails what is wrong.** It caught each of the 11 old ways of doctoring a record, and five new ones: the newer base with the older's weights, true states that are too old or too new, a gradient for another output, and a sound trainer outvoted.

## Wrong guesses

- Seed 83004 was aimed at kept parcels, and had none on disk. That takes small memory, large activations and over 1 GiB of free disk.
- The first three swarms with overlap counted no pass on the newer base, until the trainer was made to lag.
- The judge took each `compare` for a request for an old result, as both have a field `probe`. It also looked for persons' credit under machines' keys. Both records were judged again.
- One doctored record passed, as it altered the input of a last stage's backward pass, which has none. In a record with three stages it was caught.
