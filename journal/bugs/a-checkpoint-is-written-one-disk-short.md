# A checkpoint was written one disk short

**Fixed.** PROMISE

**Found by** [the simulator's sweep](../245-fifty-thousand-seeds.md), `training --heavy` 530017371 (K11).

**How it showed.** After a tie, the checker dropped a save that it had reported, and the record counted it.

**Cause.** A save counted as a copy before its peer had heard that it was to keep it.

**Fix.** It counts once the peer offers it. Of K11's four seeds, two were never traced, and in one the archive's disk damaged the file.

**Test.** That seed, in `TestSeedsThatHaveFoundFaultsOfCheckpointsPass`.

**Cost.** One more round trip for each checkpoint, for which no step waits.
