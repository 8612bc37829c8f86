# A very slow step loses microbatches, though nothing has failed

**Open.** PROMISE

**How it shows.** In random swarms without faults, with uplinks down to 2.5 Mbit/s and deadlines of 10 or 30 s, 5 of 1,000 steps lost microbatches. No average is wrong.

**Cause.** There are three. [The limit of ten deadlines](bug-hung-trainer-stretches-patience.md) ended a step whose microbatches were still coming back. A first stage gave one up
when its neighbour's notes took 4 s to cross a full relay. And the dealer's patience trusts the estimates of links.

**What is fixed.** The limit now runs from the last microbatch that came back, and a station with a relayed neighbour waits 10 s.

**What is left.** 6 of 2,500 steps still lose some. In three, links were overrated fivefold. In three, with a deadline of 10 s, the limit ended the step. Five others outlasted the harness's ten minutes.
To wait for as long as anything moves would let one straggler or liar hold every step, and that bug was worse.

**Tests.** `TestASlowStepIsNotCutShortWhileItsMicrobatchesComeBack` and `TestAMicrobatchWaitsForANeighbourBehindAFullRelay`. `TestACountThatGrowsForEverDoesNotHoldAnInheritedStep` guards the new clock. `TestAnOverratedRelayCostsNoMicrobatches` is expected to fail.

**Cost.** A peer that says that it is very slow gets up to ten deadlines for each microbatch that comes back.
