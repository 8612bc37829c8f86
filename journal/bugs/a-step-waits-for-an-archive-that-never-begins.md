# A lone member's step waited to its last call for an archive that would never take it

**Fixed.** PROMISE

**Found by** the simulator's sweep: `archive` 1799218002010 `--target`.

**How it showed.** The archive's only state was damaged, and no other was on offer. A step with one member stayed undecided for over 16 s, and the archive fetched nothing.

**Cause.** The conductor counted on the archive [beginning its copy without a state](first-steps-are-on-one-disk.md). But one that has a damaged state does not.

**Fix.** Such a beginning needs no download, so it is awaited for 3 s from the offer.

**Test.** `TestNoStepWaitsForAnArchiveThatWillNotBeginWithoutAState`.

**Cost.** None that is known: an archive that has begun is waited for as before.
