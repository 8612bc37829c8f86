# A run ended without its last state, as a long replay had left its two replicas apart

**Fixed.** PROMISE

**Found by** the simulator's sweep: `disks` 910098.

**How it showed.** Two sound replicas that round differently had recomputed 60 steps, and their trainers saved only at the end. Every step counted both. When they left, neither's last state was vouched for:
they waited a minute, and the archive kept both only for `export --trust`.

**Cause.** A step's vote allows for the rounding of a long replay. The vote among the last saves did not.

**Fix.** The saves of a step may be as far apart as its receipt shows the replicas to have been, and an eighth of a tolerance more.

**Tests.** `TestLastStatesMayDifferByAsMuchAsTheLastStepHasAllowed`, `TestARunEndsWithItsLastStateThoughALongReplayHasLeftItsReplicasApart`.

**Cost.** Between such replicas, a mishap of that size in the very last update passes for rounding, as it would in any other.
