# After an outage, a ledger that differs could be copied without a vote

**Fixed.** WRONG, LOSS

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** One coordinator's records differ from the others', yet pass every checksum, as after a fault in its memory. Before they are next compared,
which is once a minute while a majority is up, the run loses its majority. A second coordinator comes back with an empty disk, or further behind than the best log reaches.
If the one that differs has the best log, the second copies its database. The two are then a majority, and outvote the sound one.

**Cause.** Only a running member with a leader can vouch for a copy. So while nobody leads, `copyBest` checked a database only against its last manifest.

**Fix.** Members that have no leader compare their records, stopped or not, at the latest revision that both have (`collate.go`). None starts on a database, its own or a copy,
that as many contradict as bear out. One against one, all wait, and their logs tell the organiser what to do. A member that needs a database takes the *oldest* that the best log continues,
and only once all who answered have been asked: the others have had those records too, and the rest comes from the log.
Comparing the best one's database would not have been enough, as it may have gone wrong after the other's ends.

**Tests.** `TestAnEmptyDiskTakesNoDatabaseThatAnotherCoordinatorContradicts`, `TestAnEmptyDiskTakesTheOldestDatabaseThatTheBestLogContinues`,
`TestTwoLedgersThatDifferAfterAnOutageWaitForTheOrganiser`, `TestALedgerThatTwoContradictDoesNotResume`.

**Cost.** A new call between coordinators. After an outage each reads its whole ledger up to six times more (0.6 s for 300 MB each). A run with one faulty and one empty disk stands until the organiser acts.

**Not part of this.** If the third is also so far behind that no log continues it, the faulty disk is the only one with the last minute's records, and is believed for those.
All three disks are bad then, and look as they would had that record been agreed: see [two bad disks](two-bad-disks.md).
