# With overlap, a frozen trainer held a step for a whole deadline

**Fixed.** HANG

**Found by** the suite on `d443ff11`, in about one run of five.

**How it showed.** In a trial of four peers and two stages, with overlap and no archive, a trainer of stage 0 froze at its contribution and was fenced in the next step.
Stage 0 then stood at "repairing 100%", and stage 1 at "committing 100%", for the deadline of 120 s. No result was wrong.

**Cause.** The repair was done, and the round had its result. Its only worker's weights had no second vote, so it [waited for a replica that was applying the last result](a-late-replica-lets-wrong-weights-count.md).
That wait left out a trainer that had been fenced in the step before. But if the contribution got out just before the freeze, that step committed with no fence. A freeze just after the contribution showed it at the first try.

**Fix.** Nobody waits for the vote of a trainer that has asked for the step, and whose peer has since withdrawn that request.

**Test.** `TestATrainerThatFreezesAheadOfItsUpdateIsNotAwaited`.

**Cost.** In a trial, a lone worker commits without the vote of a trainer that has given the step up to load a state. Production waits for two computers, as before.
