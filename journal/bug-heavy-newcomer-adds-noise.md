# A heavy newcomer's first bits stay in the average

**Open.** PROMISE

A newcomer on fibre begins at 1 bit, since its uplink is unproven, and has sent most of its parts before it can be made finer. A refinement never
voids a part that had left, so [one round of 24](91-corrections.md) had an error of 0.034 in place of 0.03, with 160 s to spare.

**What was tried.** In `precision.refine`, such a member sent everything again if that took away a quarter of the average's noise. Each bound on the
time for that was run on 150 seeds of the simulator with a target, all of which pass without it:

| The new upload may take | Seeds that fail |
| --- | --- |
| half the time left until the target | `rough` 44, 49, 81 and 125, whose steps take about twice their floor, and `dips` 32 |
| half of the slowest upload's time | the same five |
| a tenth of that | `dips` 32, in which a sound peer is dropped |

A lost gradient is worse than a little more noise in one step, so it was undone.

**Test.** `TestANewcomerWithRoomToSpareSendsEverythingAgain` is marked as expected to fail.
