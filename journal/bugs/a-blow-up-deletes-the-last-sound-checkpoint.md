# A run that blew up deleted its last sound checkpoint

**Fixed.** LOSS

**Found by** a model testing ordinary training from outside.

**How it showed.** With no archive, the loss blew up from step 41, and the run stalled at 51. Only checkpoints 48 and 51 were left, both wrecked.

**Cause.** The stall made an extra checkpoint, which counted as one of the last two.

**Fix.** The first settled checkpoint of each of the last two intervals stays as well. Wrecked steps for two whole intervals still pushed it out, until [the best checkpoints stayed too](../552-the-best-checkpoints-stay.md).

**Test.** `TestTheCheckpointsOfStallsPushNoRegularOneOut`, `TestNoNumberOfWreckedStepsCostsTheLastSoundCheckpoints`.

**Cost.** After a pause or a stall, custodians hold up to two more states.
