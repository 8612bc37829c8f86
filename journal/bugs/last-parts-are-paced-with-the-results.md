# A sender was dropped for the pace that it had been given

**Fixed.** PROMISE

**Found by** the simulator: `attrition` 5500023.

**How it showed.** After two deaths, a sound member had six parts left and an idle uplink. They went at one in half a second, and it was dropped past the deadline for lagging.

**Cause.** Their owner's downlink was full with its own download. A full link is divided so that all its flows end together, so those few parts were to arrive with the last result.

**Fix.** From 2 s before the deadline, the parts that are left get a full downlink first.

**Tests.** `TestLastPartsDoNotWaitForTheResultsOnTheirOwnersDownlink`.

**Cost.** None was seen: in 200 seeds of `attrition`, rounds took 1.90 times their floor at the median and 2.75 at p99, with it and without. A large stage, whose peers work out their own rates, is paced as before.

**What failed.** Nothing.
