# Overlap and local steps

## The problem

A peer computed nothing while a round was under way, and on a home's line a round is most of a step. The usual remedies,
old gradients and DiLoCo, both seem to break the rule that catching up and the sketches rest on: a state follows from the
averages alone.

## The rule can stay

They do not break it. How a hand-in was made is the peer's own business. So neither needed a change to the protocol.

**Overlap** splits a step in two: copy the gradients and start the round, and later apply its average.

| Option | |
| --- | --- |
| A second model, which a thread keeps current | It notices a result at once. But the user's optimizer and hooks would have to be moved to the copy, and every check would look at the wrong model. |
| **Only the waiting is in a thread** | Updates, replays and checks stay where they were, between two batches. A result is noticed up to one batch late. |

That was judged by argument. A loop that ends at step N would have left a round open for N + 1, which some peers would
apply and others not. A `finish` method cannot mend that, as with a global batch only some have handed in. So the option
is `overlap_until=N`, and not a flag.

**DiLoCo** is the same wrapper around the outer optimizer. After its local steps a peer puts the run's weights back, bit for
bit, and hands in the difference. The inner optimizer is not in the state, as in the paper. A peer that joins in the middle of
the local steps would be late by the same time in every step, and gain only one deadline on the others in each. So it
looks at the swarm's step after each local one, and starts anew when that has passed it.

## Both together diverged

We took it that overlap would carry over to DiLoCo as it is. Before building that we tried it in one process: the examples'
language model, four workers, and 20 outer steps of 10 local ones at an outer rate of 0.7. These are held-out losses, of one run each.

| While its change is averaged, a worker goes on from | Outer momentum 0.9 | 0.5 |
| --- | --- | --- |
| (it waits: no overlap) | 2.53 | 2.41 |
| the run's last weights | 7.59 | 3.50 |
| **those, plus its own change** | 2.62 | 2.47 |
| those, after an outer step on its own change | 2.69 | 2.48 |

From the old weights a worker finds the same way a second time, and the momentum adds both up. The third row needs no
copy of the outer optimizer, and was no worse than the fourth. What old gradients do to a plain run's loss was not measured.

## How it is checked

`python/tests/test_slow_lines.py` computes each run again in one process, from the samples that the receipts count, through
a late join. With DiLoCo, one replica's outer momentum is also spoilt. The replicas are byte-identical, and within 1e-5 of that process.
