# After an outage, a ledger that differs can be copied without a vote

**Open.** WRONG, LOSS

**How it shows.** One coordinator's records differ from the others', yet pass every checksum, as after a fault in its memory. Before they are next compared,
which is once a minute while a majority is up, the run loses its majority. A second coordinator comes back with an empty disk, or further behind than the best log reaches.
If the one that differs has the best log, the second copies its database. The two are then a majority, and outvote the sound one.

**Cause.** Only a running member with a leader can vouch for a copy. So while nobody leads, `copyBest` checks a database only against its last manifest.

**What is fixed.** A member that the best log can continue [keeps its own database](bug-leader-outvotes-sound-copies.md).

**What is not.** One against one, nothing shows which is right, so the only safe course is to stop and ask the organiser. For that, stopped members must compare
their records at a revision that both have, which takes a new call between coordinators. That was not built.

**Test.** `TestAnEmptyDiskTakesNoDatabaseThatAnotherCoordinatorContradicts` is expected to fail. With whole starts instead of one copy by hand, two coordinators served the wrong record in three tries of three.
