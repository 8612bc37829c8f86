# A dead trainer's step kept a stalled stage from rolling back

**Fixed.** HANG

**Cause.** Its peer goes on reporting the step, and any such claim meant that nothing was lost.

**Fix.** A claim that brings no usable state within two deadlines, once no silent peer has a seat, is shown as a stall, and the organiser may roll back.

**Test.** `TestADeadTrainersStepDoesNotKeepTheOrganiserFromRollingBack`.
