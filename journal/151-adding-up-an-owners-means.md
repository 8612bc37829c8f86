# Adding up an owner's means

## The problem

[Members' objections](118-owners-and-neighbours.md) were the only check on an owner, and the simulator's judge excused a false mean in any storm or resliced round.
Without those excuses, negated means committed in 6 of 100 seeds with a liar. All were steps in which one or two other members had weight, and an accusation took two objectors with a third of the weight.

Reading found more ways. A result that all objected to was committed if its owner was late, was the only one, or had since lost its slices. If an honest co-owner was accused first,
the same digest came again and cleared everybody. And a resumed draft had no measures.

## Options

| Option | Cost to an honest round | |
| --- | --- | --- |
| Hear one objector, and abort where nobody can compute again | Aborts | A light member's reach is truly negative once its cosine to a heavy one is below -0.25, for weights of 1 and 16. Chosen only where the sums have not borne the owner out. |
| The conductor draws chunks after the digest, and a second owner gets every part again | A report, an order, the parts and a report: about 0.3 s between continents | Within 2% only of rounds over 15 s. It fails for want of one member's part. Not built. |
| Compute one owner's slices again, in one round of 64 | About 1% on average | It reaches a given owner of 80 once in 5,000 steps. Not built. |
| **The digest draws 16 chunks. Members report a sketch of their part less the result, and the conductor adds them up** | 1.1 kB in a member's last reports, and no wait | Chosen. |

The costs of the options that were not built are estimates. A member sketches its part as its owner decodes it, so only the result's own coding is left in the sum.
A lossless result must be right to 2 parts in 100,000 of the parts' size. A coded one may have 5 times its expected error in one chunk, and twice over 16.

The sums did not replace the objections, though that was the aim. The last owner to finish can try digests until its false chunks are not drawn, and any owner that is a member can report a part that fits its lie.
The exact second computation has that flaw too: an owner sees the other parts before it must fix its own. Chunks that members draw in secret have neither flaw, but need many members.
So the sums catch faults and small stages, and the objections bound an attacker.

Any one member can spoil the sums. So they raise no alarm, and are ignored for 64 steps after refuting a true result. That costs a retry in 65 steps, and leaves the objections.

## What each change gained

| Change | Seeds with a liar in which false means committed |
| --- | --- |
| Before | 6 of 100 |
| The sums, one objector, suspects replaced in turn, and an abort if none can be | 1 of 171: the only owner was the only member with weight |
| The sums abort a step of one or two members | 3 of 500, all coded. The two that were read had three groups, and a member that lagged. |
| A silent member leaves room for its part, in place of switching the sums off | 1 of 400, all coded. Nobody in the liar's group had the result, which is the judge's one excuse. |

**A wrong guess** was that the sums could ask for every member's word. In a large stage somebody nearly always lags. With one silent, an owner's worst chunk is left out,
since an embedding's row may be that member's alone.

## Cost

In 419 coded rounds of the simulator's `rogues`, with no fault and no vice, the guard changed neither the bytes between peers (170,525 a round) nor the wait (1.516 s).
The simulator does not charge reports to a link. Those grew by 2.6 kB for each member and round, for all the guard's measures together.
That is 6.7% of all bytes with its vectors of 7,000 values, and within 2% once a member sends 130 kB. But the measures are repeated in every report until the commit, so a long wait for others multiplies them.

A sampled value costs about 3.5 ns (`BenchmarkMeasures`, on a busy machine), and 2 to decode. Samples now stop at 32 chunks of each owner. For 1.35 billion values and 80 owners, that makes 0.1 s in place of 0.45.
The squares of all parts and of the result cost 0.55 ns a value each, or 1.5 s, and are nearly all of the guard's time. They cannot be sampled, as one vast value spoils a model.
These totals are computed from the benchmarks, and not timed whole.
