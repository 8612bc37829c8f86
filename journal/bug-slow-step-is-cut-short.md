# A very slow step loses microbatches, though nothing has failed

**Open.** PROMISE

**How it shows.** In random swarms without faults, with uplinks down to 2.5 Mbit/s and deadlines of 10 or 30 s, 5 of 1,000 steps lost microbatches. No average is wrong.

**Cause.** There are three. [The limit of ten deadlines](bug-hung-trainer-stretches-patience.md) ended a step whose microbatches were still coming back. A first stage gave one up
when its neighbour's notes took 4 s to cross a full relay. And the dealer's patience trusts the estimates of links.

**What is fixed.** The limit now runs from the last microbatch that crossed any boundary, and a station with a relayed neighbour waits 10 s.

**What is left.** 3 of 2,500 steps still lose some, all with links that were overrated fivefold. The dealer cannot tell such a link from one that has just fallen, whose peer it must give up.
To wait for as long as anything moves would let one straggler or liar hold every step, and that bug was worse.

**Tests.** `TestASlowStepIsNotCutShortWhileItsMicrobatchesComeBack`, `TestASlowStepIsNotCutShortWhileItsMicrobatchesGoOn` and `TestAMicrobatchWaitsForANeighbourBehindAFullRelay`. `TestACountThatGrowsForEverDoesNotHoldAnInheritedStep` guards the new clock. `TestAnOverratedRelayCostsNoMicrobatches` is expected to fail.

**Cost.** A peer that says that it is very slow gets up to ten deadlines for each crossing of a microbatch.

**Attacked** by somebody else: three more steps ended while their first microbatches were still on the way, so every crossing now counts. Five that outlasted the harness's ten minutes are no bug:
they end after 626 to 693 s with all their microbatches, which pass relays of 2.5 Mbit/s.
