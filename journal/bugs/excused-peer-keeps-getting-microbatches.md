# A peer that was excused went on getting microbatches

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** A peer beyond the first stage that was quarantined, or short of memory, kept taking microbatches, which then counted in every stage but its own.

**Cause.** The wiring was kept from step to step, and nothing told the station.

**Fix.** Its course says that it is excused, and it closes at once, also in mid-step. So does one that is idled. A wiring that leads to such a peer is redone before the next step.

**Tests.** `TestAPeerThatIsExcusedInMidStepTakesNoMore` and `TestAPeerThatIsExcusedBetweenStepsIsNobodysNeighbour`.

**Cost.** Some new connections when that happens. A course has one more field.
