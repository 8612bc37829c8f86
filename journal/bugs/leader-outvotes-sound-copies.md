# A leader whose records differed put both sound followers in quarantine

**Fixed.** HANG, LOSS

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

The leader's manifest was believed. If its records differed, yet passed every check, the two sound copies counted as damaged, and
`--force` kept the wrong one. etcd's own copy, and that of the best log after an outage, could spread such records too.

**Fix.**
- A manifest is written only once a majority has the same records. A leader that is contradicted instead stops, and copies its successor.
- etcd's copy is refused if a voter contradicts it and no majority vouches for it.
- After an outage a member takes only the best log, and keeps its own database, if that log goes on from it.

**Tests.** `TestTwoEqualCopiesOutvoteTheirLeader`, `TestEtcdsCopyIsRefusedIfAnotherCoordinatorContradictsIt`, `TestTheBestLogDoesNotBringItsDatabase`.

**Cost.** Each follower verifies its copy once more a minute. etcd's copy waits up to 8 s for a paused voter's word.

**Left.** A member that was further behind than the best log reached, or had an empty disk, took that database without a vote, until [a later fix](unvouched-copy-after-an-outage.md).

**Attacked** by somebody else: an outage with one empty disk did spread the wrong records, which is now the open bug above.
