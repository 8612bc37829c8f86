# The last storms of 0.3.0

A model that wrote none of the product checked the promises from outside, and read the day's fixes a second time.

**Method.** That of [the earlier storms](710-the-storms-of-the-new-step.md): real processes in network namespaces, each with a disk in memory, on emulated links, in production. Every call and reply is recorded, and a judge recomputes each average, state, checkpoint and export.
Each seed ran once. The machine's load was 60 to 270, so the times say little.

| | Earlier, `3076dd0d` to `6cf2f2e1` | **The final code, `3053e163`** |
| --- | --- | --- |
| Swarms | 49 of about five minutes, with 4 to 13 peers | Each of the 13 modes for ten minutes, with 13 peers, on seeds 92001 to 92013 |
| Faults | 4,038 | 2,180 |
| Averages recomputed | 39,281, none wrong | **7,816, none wrong** |
| Pipeline steps that committed | 13,612 | 907 |
| Those that aborted | 92 | 32 |
| Repairs, and hand-ins folded of several | 912 and 488 | 186 and 64 |

Of the earlier steps, 5,699 were in storms that began one fault at a time, 2,096 two, and 5,817 up to six, as all the final ones did. Most steps fall between faults.

## The promises on `3053e163`

The numbers are those of [the list](lists/promises.md).

| Promises | Result |
| --- | --- |
| One outcome, the same bytes, the weighted mean: P1, P2, P18, P19, P35, P36, P173, P174, P182 | Held, in 47,018 replies |
| Slices, zero throughput and plans: P3, P4, P7, P8, P38, P40 | Held |
| Each microbatch once, in all stages or none: P9, P41, P42 | Held |
| Each gradient is of its own output, on true weights: P45, P57, P181, and P183 for shared memory | Held in 121,407 backward passes, with 130 answers of `other_output` |
| A bent trainer does not work, whoever leads: P184 | Held in 20,999 findings |
| Disks: P27, P170 | Held as the manual words them, and the files of 6,648 commits were read. In 17 commits under three members had a copy, or in a small stage not all |
| The ledger, states, exports and rollbacks: P10, P11, P50 to P52, P55, P56, P58, P62, P64, P69, P71, P130, P171 | Held, in 1,414 checkpoint files and 109 exports |
| Members and the organiser's orders: P23, P60, P83, P90, P97, P116, P125, P129, P148, and P185 for credit | Held |
| Half of the voters: P30 | Held by persons. The judge counts keys, and objected to 5 of 10 persons once and 6 once |
| The hard end: P22 | Held in 7,981 rounds |
| The deadline as the brief words it: P5 | **Broken:** 35 rounds passed it by over 2 s. [Known](bugs/rounds-end-late-without-a-fault.md), and the manual allows most such waits. They were not traced one by one |
| One volunteer's fault aborts no step: P6, P12, P43 | **Broken three times, in stages of two, as the manual allows:** twice the other worker handed in only once, and once a disk was full with no archive. Earlier storms met two known bugs too: see below |
| No long wait: P33, P44 | **Broken** as the brief words it, in three ways below |
| Not exercised | PyTorch, coded activations, an archive's script, a loss of power, `recover`, `resize`, restores, upgrades, the sandbox, and all that is not named above. Spoilt parcels on disk held in one earlier swarm |

**The waits.**

- `pipeline` 92009 **stood still for its last 200 s.** Its archive had lost its disk, and come back under a new key. Later the coordinators had to call the roll, and [waited for the old key](bugs/a-lone-coordinator-waits-for-the-organiser.md#a-lost-archive). The checker's organiser never revokes one.
- Seven other steps took over four deadlines. Two waited for an archive, one of them for 83 s, and the others for stages whose members were dead, paused or hung.
- In `stages`, two editions also held the quicker stages for about a minute or two, until the slowest had reached their step.

Seven logs had errors: three for a coordinator's full disk, two for that roll call, and two with advice to check a firewall.

## Every abort of a pipeline

They are sorted by their receipts. Many were also read beside their faults, and so were the final ones that had faults at three machines or fewer. The judge overlooks one volunteer's abort if another has any fault at that time.

| Earlier | Final | Cause |
| --- | --- | --- |
| 24 | 12 | `no worker`: none was left with the step's state |
| 7 | 1 | `no worker`: the last one that was left had a NaN |
| 4 | 4 | `no worker`: those that were left hand in only once, or were leaving |
| 2 | 1 | `no worker`: nobody took the microbatches. One was the checker's own end of a run |
| 12 | 0 | `tainted`: a wrong update was a tie. **Ten were in a stage of two, [where one volunteer is enough](bugs/one-wrong-update-aborts-a-pipelines-step.md).** In two, a third replica was hung or paused |
| 2 | 0 | `tainted`: a wrong replica worked, amid a second fault in its stage |
| 11 | 1 | `round failed`: without an archive, one disk was left of the two that production needs. One volunteer is enough, as the manual says |
| 5 | 2 | `round failed`: a small stage's archive did not answer |
| 5 | 0 | `round failed`: every member was gone or had a full disk |
| 3 | 1 | `round failed`: a late repair met the hard end |
| 1 | 0 | `round failed`: [an uplink collapsed in a stage of two](bugs/a-trickle-of-an-uplink-aborts-a-stage-of-two.md), and an honest peer was accused. The accusation [is mended](908-a-stage-of-two.md#a-collapsed-uplink) |
| 3 | 0 | `overdue`. In the one that was read, several trainers hung in turn |
| 1 | 1 | `refused twice`: two NaNs met one microbatch |
| 7 | 7 | `cancelled`, or `round failed`: the stage had too few peers, or none that asked |
| 5 | 2 | `cancelled`: the organiser rolled back after a wipe-out |

## The checker

It was adapted anew from the one for protocol 9, with no limit changed. [The last storms' changes](830-the-storms-of-the-repairs.md#what-changed-in-the-checker) were judged on the way, from their description, and are right.

| Change | Why it is as strict |
| --- | --- |
| Contributions are folded | Each must be a call of that trainer, with the listed serial and weight, and the digest must follow |
| A pipeline's member of weight 0 need not have handed in | The digest shows that it added nothing |
| With overlap, either base will do | It must be the true state of that step |
| A gradient may be for another pass's output | Only if both were called repeatable, and have one value. Each output is unique, so its maker is known |
| A replica that was made to err may load its own save | P55 allows that. Whatever it then computes is judged |
| A request for an old result may be told `gone` | The rule for old results still judges it |
| An abort after the trainers were told to rest is the checker's | It is still listed |

**It still fails what is wrong.** It caught each of 35 ways of doctoring a record. It also caught three planted binaries: one that folds with equal weights, one that hides `repeat`, and one that keeps its trace after `other_output`.

**Wrong guesses.** Two first swarms are left out, as I renamed their binary under them. The archive seemed to lack 685 deposits, as I read the wrong folder.
One earlier rollback seemed to have no cause: all disks had been wiped 3 s before its last step was stored. One earlier round seemed to pass its hard end while it waited for a second disk.

## Second readings

| What | Verdict |
| --- | --- |
| [The same bits](905-the-same-bits-or-a-whole-trip.md) | **Broken at first:** a negated channel had the same hash in up to half of the draws. Mended |
| [The precedent](906-a-precedent.md) | Each edition began without one. Mended. A trainer whose probe fails still works |
| [The probe's margins](907-narrower-margins.md) | **Broken twice:** random noise widened a trainer's own margin, and then passed in a few tensors. Mended: 0 of 42 pass |
| [Work ahead](900-work-ahead-thrown-away.md), and its test's new reference | Sound, and stricter |
| [Who disputes a result](908-a-stage-of-two.md) | Sound. Any word against a result's bytes comes with a whole result |
| The argument for the audit's wait | It holds for some absence. The bound of 1,000 steps is a choice |
| [The soak's gauge](800-months-in-an-hour.md) | It was looser. It has its first rule again |
| The simulator's allowance of 1 s | As strict as it should be. It covers only replicas that were never refused before, and without it 1 run of 190 differs |
| The unmarked seed 706006308 | **Looser than the truth:** 2 of 400 retakes [still stall](bugs/seeds-with-states-fail.md), beside a liar. It has no mark, as any change would move so rare a retake |
| [A pipeline's roll call](801-waits-that-end.md) | Weaker, and neither rule is a proof, as a minority can commit. They differ only if all coordinators' disks go back, no production archive exists, and all who saw the later steps are away |
| `TestAnArchiveThatCannotReplay…` | It was looser. Both symptoms are alive, in 9 and 20 of 400 retakes, and each has a marked test now |

## After the last fixes

[Three small fixes](900-work-ahead-thrown-away.md#other-failures-of-the-suite-under-load) followed these storms. Their author ran the same checker on `cd2740c6` for four or five minutes in each of `pipeline`, `overlap-noise`, `pipeline-alone` and `state`, with seeds 93001 to 93004, beside the suite.

There were 292 faults, and none of 1,826 recomputed averages was wrong. In 704 pipeline steps no microbatch counted differently in two stages. Three rounds passed the deadline by over 2 s, as above.
The judge put one abort under P6, while the archive was dead and a member was cut off. One coordinator logged errors while its disk was full.
