# Cuts or throttles that are found one by one hold a round past its deadline

**Fixed.** PROMISE

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it shows.** Two peers were cut from two others, on an overloaded machine. With a deadline of 6 s, the round committed after 11.2 s with all seven members. The hard end held.

**Cause.** A cut shows only after bytes have waited on it for 3 s. The slices then move, perhaps onto a pair whose cut is not yet known, and each move gives everybody the time to send again.
Throttles that overlap do the same: the slices of one slow owner move to another, whose fall shows only then. In a script, one throttle took 0.5 s past a deadline of 20 s, and two took 3 s.

`lab sim --story archive --target --seed 3303011` overran for a third reason. It has equal slices, which were given up only if the round would miss its last call.

In a rough soak with seed 4127, slices moved twice for a peer that was cut from a whole site, and the round aborted. And `scripts/checks/stragglers` showed single throttles that overran by up to 4 s.

**Fix.**
- From half the deadline on, an owner is relieved if it holds most members' parts or results up for 2 s, the other owners do not, and they could do better.
- A cut is not worked around if a peer is cut from most owners, or once slices have moved and the deadline has passed. The fewest peers go.
- Equal slices are given up if they would miss the deadline.
- A peer gets no time for others' faults while its own line is below what the deadline needs, nor for an early repair that its own fall has caused, nor for bytes that only its sockets have taken.
- Only a repair in the second half of the deadline lets a download go on past it, and none on a link that has fallen.

**Cost.** A peer at one end of a late cut is dropped where it was kept. An owner's dip of 2 s in the second half of a round can now cost a resend. More slow downloads end after the commit.
Bytes that must go again still get their time, so a link that falls just before the deadline makes the round end after it.

**What was not built.** To deny that time would drop all who must send again, and abort the round.

**Tests.** `TestCutsThatAreFoundOneByOneHoldNoRoundPastItsDeadline`, `TestThrottlesThatOverlapHoldNoRoundPastItsDeadline`, `TestOwnersWhoseUplinksFallOneByOneHoldNoRoundPastItsDeadline`,
`TestAnOwnerThatIsOnlySomewhatTooSlowIsRelievedInTime`, `TestAnOwnerWhoseReportsAreStuckBehindItsResultsIsRelieved`, `TestSlicesDoNotMoveForAPeerThatIsCutFromMostOwners`, `TestEqualSlicesAreGivenUpIfTheyWouldMissTheDeadline`,
`TestAPeerWhoseLineTricklesGetsNoTimeForOthers`, `TestAnEarlyRepairForAMembersOwnFallBuysItNoTime`, `TestAnOwnerWhoseLineHasFallenGetsNoTimeForBytesThatDoNotArrive`, `TestAnEarlyRepairBuysNoDownloadTimePastTheDeadline` and `TestADownlinkThatHasFallenIsNotAwaitedPastTheDeadlineThoughSlicesHaveMoved`.
