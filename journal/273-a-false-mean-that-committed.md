# A false mean that committed

**What was seen.** In one run of `bad-volunteers-16`, on 32 cores with a load of up to 470, a lying owner's first round committed a wrong result after two attempts.
It raised no alarm then. Its next three rounds were caught, and it was suspended. The run's records were not kept, and 24 more lying owners on two starved cores did not repeat it.

**The cause is not known.** A reading of the code gives three ways, and each needs a liar with few chunks, or slices that move in mid-round. Overload brings both.

- The sums draw 16 chunks. Members' own draws cover a small slice whole, but skip a chunk of under 512 values, as that vector's last one is.
- Chunks that a liar has sent before its slice moves are measured together with their new owner's. A few false ones then hide among true ones, unless the sums draw one.
- If the sums do, they accuse the new owner. Should just those chunks then go back to the liar, the result repeats and passes for true.

**What follows.** The checks are samples, so a lie in few chunks can commit. [The threat model](../docs/threat-model.md#what-a-malicious-member-can-still-do) had implied that, and now says it.
To sketch every chunk would end the first two ways, but each member would have to code its whole vector a second time. That was not built.

**Three ways were then closed**, in each of which the sums had refuted a result that committed anyway. Each has a test in the guard's `owners_test.go`.

| Way | Now |
| --- | --- |
| The third above. It fits what was seen, two attempts and no alarm, but that is no proof. | After a result with moved chunks, its repetition is judged afresh. |
| The other owners failed after the accusation, so the accused made the second result too. | It is not cleared. |
| There was no time for a second computation. | The step aborts. So a member with false sums can abort late steps, and is not named. |

The sums alone still abort nothing for a stage's only owner among three or more members, and false ones still mute them for 64 steps.

The audit's `owners` has also seen a false mean commit, from an owner of one chunk. By reading, that is a fourth way, and it is open: while any member is silent, the sums leave out each owner's worst chunk.
