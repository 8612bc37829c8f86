# A lone replica's wrong weights counted though a follower had found them wrong

**Fixed.** WRONG

**Found by** the simulator's sweep, in the trace of a seed that failed for its slowness.

**How it showed.** `lab sim --story ties --target --heavy --seed 97101858`. A returner recomputed over a slow line. In step 76 it said that the lone replica's state of step 32 was not its own.
That replica committed 11 more steps on its wrong weights. Had the returner been slower than the steps, it would never have been heard, and would in the end have been given those weights.

**Cause.** A dissent counted only from a replica within 16 steps. That limit is for how long a vote is awaited, and a dissent is there already.

**Fix.** It counts from any distance, unless its replica is stuck.
From more than 16 steps behind, a follower dissents only once others give it a later result, which shows that it can arrive.

**Tests.** `TestAFollowerDissentsFromAnyDistanceUnlessItIsStuck`, `TestAFollowerFarBehindDissentsOnlyOnceItIsGivenALaterResult`.

**What failed.** Without that condition, a faulty returner whose next result was gone tied three sound replicas (`ties` 97203879 with a target and large states), and nobody could have recomputed.

**Cost.** The tie comes earlier, so the stage stands still while the follower fetches the results that it lacks. A faulty follower costs as much, unless it is revoked.
In that seed the line needs until 93 s after the last fault for them, where the simulator allows 90, so it fails with and without the fix. The tie then ends on the true weights.
