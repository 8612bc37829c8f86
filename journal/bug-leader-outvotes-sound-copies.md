# A leader whose records differed put both sound followers in quarantine

**Fixed.** HANG, LOSS

The leader's manifest was believed. If its records differed, yet passed every check, the two sound copies counted as damaged, and
`--force` kept the wrong one. etcd's own copy, and that of the best log after an outage, could spread such records too.

**Fix.**
- A manifest is written only once a majority has the same records. A leader that is contradicted instead stops, and copies its successor.
- etcd's copy is refused if a voter contradicts it and no majority vouches for it.
- After an outage a member takes only the best log, and keeps its own database, if that log goes on from it.

**Tests.** `TestTwoEqualCopiesOutvoteTheirLeader`, `TestEtcdsCopyIsRefusedIfAnotherCoordinatorContradictsIt`, `TestTheBestLogDoesNotBringItsDatabase`.

**Cost.** Each follower verifies its copy once more a minute. etcd's copy waits up to 8 s for a paused voter's word.

**Left.** A member that is further behind than the best log reaches, or has another identity by now, must take that database, and nobody can
vouch while nobody leads. That copy is checked against the last manifest, which is now a majority's. So it can differ only by what went wrong in its last minute.
It takes one damaged disk and one that is behind, and then the two that have those records stand one against one.
