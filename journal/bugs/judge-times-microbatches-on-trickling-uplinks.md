# The simulator gave microbatches 30 s though every uplink trickled

**Fixed.** TEST

**Found by** the simulator: `disks` 920951.

**How it showed.** A step's microbatches were still going on after 30.1 s.

**Cause.** The judge was wrong. A fault had slowed all uplinks for 47 s, and the planner foresaw a step of 3 minutes. Microbatches have no deadline.

**Fix.** The time of that one fault does not count towards the 30 s. It still counts once the microbatches have ended.

**Tests.** `TestMicrobatchesMayTakeLongWhileEveryUplinkTrickles`.

**Cost.** A hang amid that fault is found only if it outlasts it.

**What failed.** Nothing.
