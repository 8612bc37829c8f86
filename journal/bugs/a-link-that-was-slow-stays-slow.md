# A link that was slow is paced as slow for the rest of a pipeline's step

**Fixed.** HANG

**Found by** the simulator, in `custody --ahead` 610001230.

**How it shows.** All uplinks trickle for 35 s. For 190 s afterwards one station still sends a microbatch every 12 s.

**Cause.** While a census is owed, each peer is sent a course at every report. Every order put its reminder off, and between rounds only reminders have a pace, with the estimate of its link.
So the station sent 52 bytes a second, while the conductor knew of 18,770. By reading, a lost schedule was not sent again either, and after 90 s of that a trainer's call would fail.

**A wrong guess** was that the estimate stayed low for want of probes.

**Fix.** Only a reminder puts the next one off. `states --ahead` 706002507 and, with a target, 706005339 stood still after the same two faults, and pass too.

**Test.** `TestAPipelineRegainsItsSpeedOnceItsLinksHave`.
