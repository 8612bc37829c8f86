# Each source skips what was tried of it

**Problem.** A gap delayed a mixture's rows, so it was skipped by the weights of the row before it. After [a rewind across a row](bugs/a-rewind-across-a-row-repeats-its-samples.md), that row's samples came again.

**The rule.** The rows go by what the model has had. A gap is a jump back in that count, and names the edition that read up to the jump.
A source's place is the sum of what it gave between the jumps, each stretch by its own edition's rows. So it never goes back, and skips nothing untried.
A step that has failed four times is such a jump too, by its own size.

| Option | |
| --- | --- |
| The ledger counts each source | It would have to read the ready trainer's settings. Not built. |
| Compute the counts from today's rows | An organiser could not change the row that has caused a spike. Not built. |
| **The gap names its edition** | The run keeps every edition's settings, and a trainer reads those at its start. Just after a rewind any rows are allowed, and a source that the model no longer has may be replaced. |

**Costs.** Gaps no longer merge, but for a step that fails again and again, which takes one entry. So the 256 that are listed are used up sooner. Beyond those a rewind still repeats nothing, and brings the rows forward.
A trainer adds the gaps up once for each new one: 0.45 s for 256 gaps, eight sources and four rows.
