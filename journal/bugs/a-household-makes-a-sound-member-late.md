# A member behind a household's upload was dropped during a late repair

**Fixed.** FLAKY

**Found by** runs of the suite, in which `TestAShortSoakOnRoughLinesOmitsNobody` said "round 4 omits [flat-1]" (K109, and a case of K92).

**How it showed.** Not in 60 runs of the release, at loads of 30 to 75. But its fourth round passed the deadline in 6 of them, and traces showed both steps of the way.

**Cause.** The sender cut its own rate from 50 Mbit/s to 0.4, as two samples had passed before any acknowledgement. And the conductor took a member's time for a repair away on a low estimate, or after 2 s without progress.

**Fix.** [Both are changed](../340-stragglers-and-repairs.md).

**Test.** `TestAMemberThatHasDeliveredItsVectorKeepsItsPlaceThroughALateRepair`, and a case of `TestLateAcknowledgementsBehindAHouseholdsQueueAreNoFall` with the samples of the trace. The soak is unchanged, and passed 30 of 30 runs. As the omission itself did not recur on the release, that does not prove that it had no other cause.

**Cost.** A member that has delivered its vector, and whose line then fails amid a late repair, is waited for up to 4.5 s, where it was 2.
