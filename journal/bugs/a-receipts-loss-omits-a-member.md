# A receipt's loss left out a member that had restarted

**Fixed.** WRONG

**Found by** a model testing the core from outside.

**How it showed.** The receipt said 1, where the mean was 2.6.

**Cause.** The loss was read from the peer's latest report.

**Fix.** The seat and the schedule keep it, beside the norm.

**Test.** `TestAMembersLossOutlivesItsPeerAndTheLeader`.

**Cost.** Six bytes a seat in a schedule.
