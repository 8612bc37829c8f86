# A very slow step loses microbatches, though nothing has failed

**Fixed.** PROMISE

**Found by** a reviewer of [an earlier fix](hung-trainer-stretches-patience.md).

**How it showed.** In random swarms without faults, with uplinks down to 2.5 Mbit/s and deadlines of 10 or 30 s, 5 of 1,000 steps lost microbatches. No average is wrong.

**Cause.** There were four. [The limit of ten deadlines](hung-trainer-stretches-patience.md) ended a step whose microbatches were still coming back. A first stage gave one up
when its neighbour's notes took 4 s to cross a full relay. When they took 1.5 s, a sender took its parcel back and began it anew, which filled the relay more: one step sent 70 MB for nothing.
And the dealer's patience trusted the estimates of links.

**Fix.** The limit runs from the last microbatch that crossed any boundary. A station waits 10 s for a relayed neighbour, and takes nothing back from it before.
Microbatches that still cross boundaries get three patiences.

**What lost.** To wait for as long as anything moves would let one straggler hold every step. To start the patience anew when half of all crossings are done still lost 2 of 4,000 steps.

**Tests.** `TestAnOverratedRelayCostsNoMicrobatches`, `TestAParcelIsNotBegunAnewWhileNotesWaitInARelay`, `TestMicrobatchesThatGetOnTogetherAreWaitedFor`,
`TestASlowStepIsNotCutShortWhileItsMicrobatchesComeBack`, `TestASlowStepIsNotCutShortWhileItsMicrobatchesGoOn` and `TestAMicrobatchWaitsForANeighbourBehindAFullRelay`.
`TestACountThatGrowsForEverDoesNotHoldAnInheritedStep` guards the clock. None of 5,000 random swarms lost a microbatch. One outlasted the harness's ten minutes, with 192 MB to send through a relay of 2.5 Mbit/s.

**Cost.** A peer that says that it is very slow gets [up to ten deadlines](a-dripping-liar-holds-a-step.md). A straggler that still gets on is waited for three times as long.
A parcel for a relayed neighbour that has died is sent elsewhere after 4 s, not 1.5. A link that is far over five times slower than its estimate still counts as one that has failed.

**Attacked** by somebody else: three more steps ended while their first microbatches were still on the way, so every crossing now counts. Five that outlasted the harness's ten minutes are no bug:
they end after 626 to 693 s with all their microbatches, which pass relays of 2.5 Mbit/s.
