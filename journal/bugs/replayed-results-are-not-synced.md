# A pipeline rolled back to a state that no disk had synced the way to

**Fixed.** LOSS

**Found by** the simulator's sweep: `disks` 8130008839 `--heavy`, and `ties` 8132001795.

**How it showed.** All volunteers lost their disks, and the archive's copy of a stage's first result rotted. Three newcomers had fetched it, and the pipeline rolled back to a step that only that result led to. None had synced it.
In the other seed a joiner had replayed every result, and lost power. Their keepers were wiped by then, so it could not recompute, and its own wrong state was [believed](lone-replica-is-believed.md).

**Cause.** A replayed result was taken for a spare copy. It is kept, served and counted as a way to a state, and its keepers can be lost like any disk.

**Fix.** A peer syncs each in the background, within a second of its arrival.

**Test.** `TestAReplayedResultIsSynced`. The first seed tells the same story as before, and passes. The second passes too, but tells another.

**Cost.** One sync for each replayed result, for which no trainer waits. If its step is given up, it is set aside as a keeper's is.

**Later** (K16), such a result still counted as a copy within that second, and one whose sync had failed stayed unsynced for good. A peer now reports where the synced part of its way ends, and only that permits a deletion or a goodbye.
A custodian writes a result whose sync has failed to a new file, every 10 s until that works (`TestAResultWhoseSyncHasFailedCountsOnlyOnceItIsWrittenAnew`).
