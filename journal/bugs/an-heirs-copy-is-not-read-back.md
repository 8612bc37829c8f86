# A leaver trusted copies that its heirs had not read back

**Fixed.** LOSS

**Found by** the author of [the rule](../300-a-copy-goes-only-once-it-is-replaced.md).

**How it showed.** A fetched file whose disk held other bytes than it was given counted as a copy, for a goodbye, a deletion or a small stage's commit. Shown in a test of the peer, not on separate processes.

**Cause.** Chunks were checked as they arrived, and then only synced.

**Fix.** Whatever is fetched is read back before it is reported, and fetched again if it differs. States, and all of an archive's files, are read past the page cache on Linux.

**Test.** `TestAFetchedFileCountsOnlyIfItsDiskGivesItBack`.

**Cost.** One read of each fetched file, for which a stage of one or two waits in each step. It was not timed. A member's results of its own steps are still only synced.
