# A sender lost the time that it had been given, when its owner recovered

**Fixed.** PROMISE

**Found by** the simulator: `averaging` 108724.

**How it showed.** The only owner's downlink was a trickle for 9 s of a deadline of 10. A sound sender had been given time for that. It lost all of it as the downlink came back, and was dropped.

**Cause.** A peer gets no time for a repair that its own return has caused. That rule compared two times that are both zero in a round with no repair and no return, and so held for everybody.

**Fix.** It holds only for a peer that has returned.

**Tests.** `TestASenderKeepsItsExtraTimeWhenTheOnlyOwnersDownlinkRecovers`.

**Cost.** Such a round ends later, with that member.

**What failed.** Nothing.
