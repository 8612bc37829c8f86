# Cuts or throttles that are found one by one hold a round past its deadline

**Open.** PROMISE

**How it shows.** Two peers were cut from two others, on an overloaded machine. With a deadline of 6 s, the round committed after 11.2 s with all seven members. The hard end held.

**Cause.** A cut shows only after bytes have waited on it for 3 s. The slices then move, perhaps onto a pair whose cut is not yet known, and each move gives everybody the time to send again.
Throttles that overlap do the same: the slices of one slow owner move to another, whose fall shows only then. In a script, one throttle took 0.5 s past a deadline of 20 s, and two took 3 s.

**Why it is open.** No member is slow by its own fault. To deny that time would drop all who must send again, and abort the round. To take the slices from both ends of any cut would make every round with one cut slower.
Neither was built.

**Tests.** `TestCutsThatAreFoundOneByOneHoldNoRoundPastItsDeadline` and `TestThrottlesThatOverlapHoldNoRoundPastItsDeadline` are expected to fail.

`lab sim --story archive --target --seed 3303011` also overruns: an owner is relieved only at the deadline of 6 s, slices move twice, and the round is still open after 12 s. Why that owner was slow was not traced.
