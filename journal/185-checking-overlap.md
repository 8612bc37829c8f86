# Checking overlap, repeats and resting peers from outside

Overlap, microbatches that are dealt again, resting peers and two new coders all came after [the last check](140-checking-checkpoints.md).
Somebody who wrote none of them listed what the documents promise of them, and taught the audit and the storms to check that.
[The manual](../docs/audit.md) has the last outcome, and this page the rest.

## The promises

[The first 116](140-checking-checkpoints.md#the-promises) stand. 125 to 127 replace 80, and a repeat does not count towards 76.

117. With overlap, every pass behind a counted gradient of step *n* is on the true state after *n* - 2, in every stage. In step 1, after an abort, and without overlap, it is on that after *n* - 1.
118. An abort or a rollback voids the work on the next step, even if a trainer hands it in.
119. With two steps open, each has one plan, and all stages apply it or none does.
120. A new leader takes both open steps over. A pause, a stop and a rewind hold from their step.
121. A dead peer's microbatches are dealt again while the step is dealing, once at most, and each counts at most once in a stage.
122. Only a trainer that takes repeats gets one, and only of a microbatch that its stage has counted.
123. A receipt's weights and its `lost_microbatches` add up to the step's microbatches.
124. A coded activation arrives within the error that its sender named.
125. A resting peer gets no microbatches, is in no receipt, and costs the step none.
126. It wakes when fewer than three work in its stage, and goes on from the true state, also if only the archive has that.
127. Its trainer is told when the run stops.
128. With `--noise`, anybody can recompute a result bit for bit, also from parts of under a bit a value.
129. The result's error is within that bound, also when heavy members die amid the round, or the vectors cancel out.
130. A result that is decoded into a trainer's `output` has the same bytes as anybody's.
131. Large states and coded results are on fewer disks, and 37, 58, 67, 68 and 109 hold all the same.
132. An owner's wrong sums are found before they commit, and the check costs honest owners no step.

## What changed in the audit

No limit, timing, workload or seed of an old trial changed, but for these.

| Was | Is | Why |
| --- | --- | --- |
| After each trial every peer must count again. | Every peer that does not rest must, and somebody must. A peer rests only if it says so and the ledger's newest plan idles it. | A resting peer is no member. |
| `slow_uplinks_are_idled`: they get every result, and work when all others of the stage are killed. | `slow_uplinks_rest`: no receipt names them, and a sleeper wakes when one worker is left in its stage. `only_sleepers_are_left` takes all workers away, in a run with an archive. | **This is weaker, as the promise is.** A sleeper has no results, so without an archive it cannot stand in for a whole stage. |
| A fault may cost only its victims a step, and a peer that has just been moved. | Also one that the plan idles in that step or the one before. | The same |
| A member's weight is its backward passes. | Those that are no repeats. | 121 |
| Any tally of the first stage starts the time in which a step must be decided. | Not that of a trainer whose state is too new for the step. | It gets an empty tally at once. Without overlap there is no such trainer. |

The new rules are `one_base`, `true_repeats`, `true_losses`, `activations_within_their_error` and `within_the_bound`. Each has its planted lie.
`one_base` follows each counted microbatch through all the trainers that it passed, so it also sees the weights of peers that have since died.
The new swarms are `overlap`, `overlap-leaders`, `overlap-plans`, `overlap-archive`, `overlap-coded`, `repeats`, `repeats-anew`, `repeats-overlap`, `resting`, `owners` and `noise`.

The storms' trainer got overlap and repeats, and their judge 117 and 123. It no longer objects to an owner behind NAT, or to a resting peer.

## What it found

No run had a wrong average or export, gave a trainer another's wrong state, or lost a receipt.

| What | Where | State |
| --- | --- | --- |
| A peer is struck while a step is dealing, and the leader is killed about 3 s later. Nothing is dealt again, and every stage lacks 13 to 15 of 90 microbatches. With the leader alive, none was lost. | `repeats` on b4cf8c09, both times | [Fixed](191-deaths-near-a-steps-end.md) |
| A woken peer on 1.5 Mbit/s is the only owner, beside a sound peer of zero throughput that has 18 of 24 microbatches. The sound one is dropped for its download, and the step commits after 12 s, on one disk. | `idling` on 1da1e8c4, seed 2, step 19 | Fixed, as far as a script repeats it: the round waits for the only owner's slow uplink until its last call. |
| A woken peer errs once as it replays, and is then its stage's only member. Its gradient counts. | Storm 304 | [Assumed](bugs/lone-replica-is-believed.md), as that trainer makes no update twice |
| Up to one coded activation in 1,000 has more than the named error, by 11% at most. | `overlap-coded`, in all three runs | The document now calls the error an aim. The rule was left as it is, so that swarm fails. |
| The set of resting peers changed in six plans within 41 steps, under faults. | `target-pipeline` on b4cf8c09 | No promise forbids it. |

Two trials need mending. `borrowers` waits for a receipt that names every seated peer, so `guests-pipeline` strikes nobody while some rest. In `absent`, a busy machine keeps a peer paused beyond the 100 s after which a call counts as hung.

## Every run

Nothing was run again on one build to get a pass. On a75a2e5f the variants of the binary failed to build at first, so the eleven swarms and the storm that need them ran afterwards, at a lower load.

| Build | Load on 32 cores | Swarms | Trials | Commits | What failed |
| --- | --- | --- | --- | --- | --- |
| b4cf8c09 | 60 to 340 | The 68 old ones | 207 | 6,602 | Times in 17 swarms, `absent`, and three swarms that knew nothing of resting |
| b4cf8c09 | 170 to 340 | 10 | 25 | 1,090 | Times in 7, and an activation. Leaders stood still for up to half a minute, and two trials ran out of patience. |
| 1f90f7a2 | 150 to 300 | 6 | 12 | 382 | Two late steps, four activations |
| 1da1e8c4 | 60 to 130 | 7 | 18 | 802 | One late step |
| a75a2e5f | up to about 200 | 79 | 233 | 7,356 | See [the last whole audit](920-a-manual-for-newcomers.md#what-failed) |

Every storm of a pipeline had overlap. `-alone` has no archive, and *large* takes every state for a large one. The alarms are [as before](140-checking-checkpoints.md#every-run).

| Build | Mode | Seed | Peers in stages | Minutes | Faults | Commits | Aborts | Alarms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b4cf8c09 | `pipeline` | 301 | 7 in 2 | 6.8 | 75 | 372 | 12 | 1 late, 1 abort, 2 idle, 1 log |
| 1f90f7a2 | `pipeline-alone` | 302 | 6 in 2 | 8.7 | 142 | 288 | 28 | 2 abort |
| 1f90f7a2 | `pipeline`, slow uplinks | 303 | 10 in 2 | 8.9 | 145 | 496 | 14 | 2 late, 1 log |
| 1da1e8c4 | `pipeline-alone`, slow uplinks | 304 | 11 in 2 | 8.1 | 90 | 536 | 12 | 1 late, 1 log, 1 counted |
| 1da1e8c4 | `pipeline-target`, large | 305 | 8 in 2 | 7.5 | 96 | 452 | 12 | 4 late |
| 1da1e8c4 | `state-alone`, a target, large | 306 | 6 in 1 | 7.4 | 106 | 224 | 4 | none |
| a75a2e5f | `pipeline`, slow uplinks | 401 | 10 in 2 | 10.4 | 210 | 646 | 32 | 1 late |
| a75a2e5f | `pipeline-alone`, a target | 402 | 7 in 3 | 10.5 | 223 | 1,209 | 42 | 2 abort |
| a75a2e5f | `state-target`, large | 403 | 5 in 1 | 5.9 | 118 | 151 | 9 | none |

To tell starvation from a fault, `deaths`, `slow-deaths`, `target-deaths`, `resting` and `overlap-archive` were run once more, unchanged, on an idle machine. None was late, in 400 commits. Their failure at a load of 200 stands.
