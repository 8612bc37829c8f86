# The archive skipped results that would have checked a lone replica

**Fixed.** WRONG

**Found by** a tester of [the fix that keeps those results](archive-drops-the-way-back.md), on real processes.

**How it showed.** The archive was off for ten steps beside a lone replica, and then lacked their results for good. With no fault at all, it sometimes lacked one.
Once that replica had gone, the next volunteer could not recompute, and was given its wrong state.

**Cause.** The archive took a newer state for as good as the results before it. That holds only if two replicas have agreed on it.

**Fix.** Within 128 steps of its last agreed state, one replica's state is fetched as before, but is not counted on until the results before it are there, as for a backup.

**Test.** `TestALoneReplicasStateWaitsForTheResultsThatCheckIt`.

**Cost.** An archive that is behind fetches up to 128 results that it used to skip, and has that state safe only afterwards. A lone replica that leaves waits up to 5 s more.

It takes the state without them if nobody gives a result for 3 s, if it has no room for one, or if the replica has waited those 5 s to leave, since the state may be the last copy.
It then [fetches them afterwards](archive-never-mends-the-way-back.md).
