# A pipeline waited for ever for a stage without peers, though it had a peer for it

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** In `archive` 3200242, two stages had two peers. After a wipe-out both were put in the first, while one's trainer sat out a step with weight 0. That step never ended.

**Cause.** Placement took the idle trainer for one that cannot serve, so no move mended anything. It would have worked again in the next step, but a step does not end while a stage has nobody.

**Fix.** Idle trainers count as workers in placement if, and only if, that gives every stage one. The step then aborts to reach the new plan.

**Test.** `TestAStageWithoutPeersIsGivenOneWhoseTrainerSitsOutAStep`.

**Cost.** If that trainer is always idle, its peer is moved in vain, and steps abort until a worker joins. A stage's last holder is still never moved.
