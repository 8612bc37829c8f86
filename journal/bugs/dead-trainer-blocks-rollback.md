# A dead trainer's step kept a stalled stage from rolling back

**Fixed.** HANG

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**Cause.** Its peer goes on reporting the step, and any such claim meant that nothing was lost.

**Fix.** A claim that brings no usable state within two deadlines, once no silent peer has a seat, is shown as a stall, and the organiser may roll back.

**Test.** `TestADeadTrainersStepDoesNotKeepTheOrganiserFromRollingBack`.
