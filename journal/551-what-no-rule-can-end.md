# Three things that no rule can end

Each argument gives two histories in which every other machine sees the same, and says why the first must go on. Then so does the second.
Their marked tests are gone. [The rule of two machines](550-two-machines.md) ends all that lay beside them.

## A gradient that one machine gets wrong

This is what is left of [a lone member's wrong digest](bugs/lone-member-wrong-digest.md) and [a lone replica's word](bugs/lone-replica-is-believed.md).

**Assumptions.** A trainer's data and code are its own, and the run sees only what it hands in. Any finite vector may be an honest gradient. Each contribution is computed by one machine. A fault may recur whenever that machine repeats the work.

1. The trainer computes *x*. Its machine turns that into *y* before any byte leaves, and does so each time: in the backward pass, by weights that are not those of its sketch, or in its peer's memory.
2. The machine is sound, and its data has the gradient *y*.

The machine sends the same bytes in both, and no other ever had *x*. The second step must commit, as nothing is wrong with it. So the first does.

**Can a second machine check a lone member's average?** It does now, as far as there is anything to check. The average of one contribution is that contribution. The second disk hashes the bytes that it fetches, so a digest that is not theirs never commits.
To send it the input too would only repeat the two histories, one step earlier.

**Would two members help?** No. With two, or 80, the same machine's *y* goes into the average as surely. A second member lets the guard compare sizes and losses, which catches a large error by its likelihood and proves nothing. So the limit is not that of a stage of one, and a step need not demand two members.

**Would a second sketch help?** It shows that the weights which the machine *names* are right. A production run has that from a second member, a follower, or the archive's script [if that is in time](bugs/a-lone-replicas-gradients-wait-for-no-sketch.md). Beside an archive that only stores, it comes with the next checkpoint of two machines, 400 steps later at most.
To demand it in each step would stop that stage of one for no gain against the histories above. It would narrow the time in which honestly sketched wrong weights count, and is a choice that was not taken.

**What would end it** gives up an assumption: a second machine computes the same samples again. That halves the run's work, and needs the data and deterministic passes.

The model is not affected beyond that gradient: every state that is loaded or exported is the committed results applied in order, as two machines have found.

## A mishap within the tolerance

[The bug.](bugs/small-mishap-passes-for-rounding.md)

**Assumptions.** Machines that round differently train together, as volunteers' GPUs do. States and updates are opaque to the run. A fault may recur.

1. A machine is of a kind that rounds an update of the state *s* to *s'*, where the others get *s''*. The two are within the tolerance.
2. It is of the others' kind, and a fault turns *s''* into *s'* whenever it makes that update.

Its sketches, its saves and its replays are the same in both, byte for byte. What it says of its own kind is no evidence: two cards of one model differ with their drivers and their free memory.
In the first history it must count, or no unlike machines could train. So it does in the second.

Comparing with more machines does not help, as each is like it in neither history. To demand equal bytes would end this, and would give up the first assumption, which is the main job's.

The error is bounded: a replica that is beyond the tolerance is refused, and one that drifts reloads. A fault that does not recur is caught by making each update twice, which the wrappers do.

## A result for a member that is away

[The bug.](bugs/missed-commit-is-lost.md)

**Assumptions.** All disks together hold at most *k* results, an archive's included. Results do not compress. A machine that is away cannot be told from one that is dead. The run must go on through any number of deaths, while volunteers come.

Let *k* + 1 members each fall silent, in different steps, after their uploads and before their downloads. Each of those steps commits with that member, which the first promise allows.

1. None ever returns.
2. One returns, after the last of those steps, and asks for its result.

Until then the run sees the same in both. In the first it must go on, so it has given one of the *k* + 1 results up. In the second, let that one's member be the one that returns.

**To drop every silent member instead** does not help. One that has confirmed its download can lose power, or its disk, before its trainer has read the result, and is then owed it just the same.

Such a member is told `gone`, and is never given other bytes. One with a state gets a later checkpoint, and loses nothing. The argument justifies some bound, and not today's eight results.

[A second reader](603-attacking-the-arguments.md) found that all three hold. The first does not cover wrong weights that are truly sketched, nor the third a keeper's restart. [Both have since been answered](730-attacking-the-answers.md).
