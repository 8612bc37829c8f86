# The audit's judge did not know of a stateless trainer's move, or of one trial's blackout

**Fixed.** FLAKY

**Found by** [the whole audit](../449-the-whole-audit-and-a-sweep.md), in `guests`, `guests-apart`, `drafts-guests` and `pipeline`.

**Causes.** A move voids a hand-in, and its trainer is told `stale`. The judge knew that only from a change in the trainer's state, and these have none. In all 14 cases a plan moved the peer at that very step.
And `everything_dies` did not record its blackout, as the other three trials with one do. In `pipeline` it struck 0.3 s into a step's microbatches, which [are then dealt afresh](a-blackout-deals-a-step-afresh.md). Each counted once.

**Fix.** A `stale` hand-in without a state is void only if the ledger's plans give its peer another stage from that step on. The trial records its blackout.

**Test.** The three failed records of `guests*` have no such complaint now, and the rule still catches its planted lie.
