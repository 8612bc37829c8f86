# A member that claims great speed can swallow a step's microbatches

**Open.** PROMISE

**How it shows.** A peer says that it is very fast and has nothing waiting. It is given nearly all microbatches, and does none. It can do so in every step, until it is revoked.

**Cause.** Work is shared by each peer's own word for its speed.

**What was tried.** [Its word no longer ends the others' microbatches](bug-one-report-ends-every-step.md). A cap on one peer's share would slow honest stages, in which one may be fifty times as fast as another.
To time it from outside is no fix either: one that answers at once with zeros wastes as much, and cannot be told from a fast machine without computing its work again. [The threat model](../docs/threat-model.md) lists it.

**Test.** `TestAPeerThatClaimsGreatSpeedCannotSwallowTheStep` is expected to fail.
