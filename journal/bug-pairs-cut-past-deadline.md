# Cuts or throttles that are found one by one hold a round past its deadline

**Fixed.** PROMISE

**How it shows.** Two peers were cut from two others, on an overloaded machine. With a deadline of 6 s, the round committed after 11.2 s with all seven members. The hard end held.

**Cause.** A cut shows only after bytes have waited on it for 3 s. The slices then move, perhaps onto a pair whose cut is not yet known, and each move gives everybody the time to send again.
Throttles that overlap do the same: the slices of one slow owner move to another, whose fall shows only then. In a script, one throttle took 0.5 s past a deadline of 20 s, and two took 3 s.

`lab sim --story archive --target --seed 3303011` overran for a third reason. It has equal slices, which were given up only if the round would miss its last call.

**Fix.** An owner that holds most members' parts up, while other owners have theirs, is relieved after 2 s from half the deadline on, and no longer only at its end.
Once slices have moved and the deadline has passed, a cut is not worked around: the fewest peers go. Equal slices are given up if they would miss the deadline.

**Cost.** A peer at one end of a late cut is dropped where it was kept. An owner's dip of 2 s in the second half of a round can now cost a resend.
Bytes that must go again still get their time, so a link that falls just before the deadline makes the round end after it.

**What was not built.** To deny that time would drop all who must send again, and abort the round.

**Tests.** `TestCutsThatAreFoundOneByOneHoldNoRoundPastItsDeadline`, `TestThrottlesThatOverlapHoldNoRoundPastItsDeadline` and `TestEqualSlicesAreGivenUpIfTheyWouldMissTheDeadline`.
