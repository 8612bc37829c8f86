# Cuts that are found pair by pair hold a round past its deadline

**Open.** PROMISE

**How it shows.** Two peers were cut from two others, on an overloaded machine. With a deadline of 6 s, the round committed after 11.2 s with all seven members. The hard end held.

**Cause.** A cut shows only after bytes have waited on it for 3 s. The slices then move, perhaps onto a pair whose cut is not yet known, and each move gives everybody the time to send again.

**Why it is open.** No member is slow by its own fault. To deny that time would drop all who must send again, and abort the round. To take the slices from both ends of any cut would make every round with one cut slower.
Neither was built.

**Test.** `TestCutsThatAreFoundOneByOneHoldNoRoundPastItsDeadline` is expected to fail.
