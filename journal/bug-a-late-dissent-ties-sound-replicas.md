# A late dissent can tie two replicas that are both sound by then

**Open.** PROMISE

**Found by** the simulator's sweep: `beginning` 1799218720569 `--target`.

**How it shows.** A replica skips a step and trains one step alone. Its trainer then restarts, and recomputes the true state. The other replica catches up two steps later, and both are refused in a tie. That step aborts.

**Cause**, by the story alone. The follower dissents from the wrong word of that earlier step, and nothing tells the conductor that its giver no longer rests on it.

**What was tried.** Nothing yet. To ignore such a dissent could leave a wrong state vouched for, which is worse than a lost step.

**Test.** `TestADissentFromAWordThatItsGiverHasSinceRecomputedTiesNobody`.

**Also.** `ties` 77100011 looks like the same bug, and has not been traced: a faulty replica trains one step alone and is outvoted, and two steps later the two sound ones are tied
(`TestADissentFromAWordThatTwoReplicasHaveSinceOutvotedTiesNobody`).
