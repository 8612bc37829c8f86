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
