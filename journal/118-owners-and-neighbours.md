# Checking owners, and a pipeline's neighbours

## An owner can put anything into its slices

Every member gets the same false bytes, so the digests agree.

| Option | |
| --- | --- |
| A second owner recomputes a few chunks that are drawn after the digest is fixed | Exact. But trainers take their inputs back at the commit, so it must come before that: two more round trips in every step, and every member's part again. And one member that sends the checker other bytes frames the owner. Not built. |
| Each member reports a random projection of its part, and the conductor adds them up | The same round trip, and any one member can spoil the sum. Not built. |
| **Members hold the results against their own values. If most object, other owners recompute all those slices** | Chosen. It costs an honest round no bytes between peers and no round trip. |

With weights that match the noise, every member's values are expected to reach along the true mean by just its length. A negated mean gives -1, and noise or zeros about 0.
Each member samples chunks that it tells nobody of. That is only an alarm. The proof is the second computation, which is exact with or without coding: if the digest is the same, the owner is cleared.
So members that collude cost a retry, and frame nobody, unless they also send other parts the second time. A few vast values escape the samples, but not the result's norm, which cannot exceed the members' mean norm.

The price is that small lies pass, where the exact check would in time have caught any. [The threat model](../docs/threat-model.md) says which.

| Tried, in real training | False accusations |
| --- | --- |
| A fixed limit of 0.25 | 7 in 60 steps of a pipeline. One member's spike made up most of the mean, and the others hardly reached along it. |
| A quarter of the member's reach in other slices | None in that run. But 6 in the first 112 steps with 16 peers, as a spike may be in one layer only. |
| Also, if the weighted mean of all reaches is sound, only a reach below 0 objects | One retry without a cut, in 150 steps with 16 peers. |

In 800 seeds of the simulator's `rogues` story, 19 ended with a false mean committed. Its judge allows that only in a storm, or where the liar has half of the weight, too few members have the result, or no other owner keeps its slices. The two that were traced had three quarters of the weight or more.

## Wild activations

A peer cannot read an activation, so the trainer measures it, and the station notes that against the sender. The mean magnitude is used, since a few rows that are 100 times as large would move a norm tenfold from microbatch to microbatch.

The limit comes from the conductor, which sees the whole stage. A station alone could not tell one bad sender from a true spike. Refused microbatches count toward the next step's limit, so a true spike costs one step at most.

| Tried | Found |
| --- | --- |
| Refuse at 5 times the usual size | One honest microbatch in 3,600 was refused, and one after a rewind, by a limit learnt on later weights. Now it is 25 unless the stage has a suspect, and a rollback forgets the sizes. |
| The median weight of a counted microbatch | One witness could make up microbatches for all but one member, whose weight then looked false. A witness now counts for no more than the next, in that median. |
| Stages that count differently abort the step | A peer that had only refused microbatches was blamed for it. A refusal is now a known cause. |

Gradients of the wrong sign that a later stage sends back have an honest size. They make the earlier stage's members look wrong too, which is why those are not suspended while a later stage is in doubt.
A sender that hands in an honest gradient itself is not found.
