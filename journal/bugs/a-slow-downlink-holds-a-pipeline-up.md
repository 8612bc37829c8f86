# One worker's slow downlink holds a pipeline with overlap up

**Fixed.** MINOR

**Found by** [the simulator's bad volunteers](../670-judging-the-new-step.md#one-bad-volunteer).

**How it shows.** One worker of twelve has a downlink that falls to a fiftieth, or two parcels a second. With overlap, steps take 3.2 times as long, and without it 1.3 times. No step aborts, and none lacks a microbatch.

**Cause.** Not traced. The worker is dealt only 9 of 100 microbatches, which its link could take in 5 s. They take 19 s, in which it also fetches the last result and takes the next step's parcels.

**Fix.** One of [the later rules for shedding](../630-who-works-and-how-much.md#shedding) brought it under the test's limit of three. Which one was not traced.

**Test.** `TestAWorkerOnATrickleOfADownlinkCostsLittleMoreThanItsShare`.

**Cost.** Such steps take 1.3 times as long as calm ones, since [receivers grant rates](../682-one-scheduler.md).
