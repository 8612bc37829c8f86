# A lagging stage of one took its guest for a second peer

**Fixed.** HANG

**Found by** a tester of [the fixes for lagging stages](lagging-stage-skips-steps.md), on real processes.

**How it showed.** A plan moved a peer to a lagging stage of one, and the coordinator restarted as that stage skipped to the plan. It skipped no further. The mover waited for minutes, and one disk had the only weights.

**Cause.** The stage had borrowed the mover as a guest. Guests and seats are looked up in one table, so it counted as a peer that stays. Without the restart, the skip had usually been decided before any guest was invited.

**Fix.** A guest does not count as seated there.

**Tests.** `TestALaggingStageOfOneTakesNoGuestForAPeerThatStays`.

**Cost.** None.

**What failed.** Nothing.
