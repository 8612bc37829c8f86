# A restart made a fetched state a second key's word

**Fixed.** WRONG, SECURITY

**Found by** a reviewer of [an earlier fix](copy-wins-a-tie.md).

**How it showed.** A joiner fetched one member's bytes, and restarted. Two keys then seemed to have saved them, so they replaced the archive's true state of that step, and `export` gave no note.

**Cause.** That a state is a copy was kept in memory. The simulator kept it on disk.

**Fix.** The file's name has `copied-`.

**Tests.** `TestWhereAStateCameFromOutlastsARestart`, `TestAFetchedStatesFileIsMadeAsACopy`.

**Cost.** Format. A state that an older version has fetched still passes for its holder's own, until it is replaced.

**Attacked** by somebody else: at first no fetched file had that name, as it was made before the state was marked as a copy. It is now made after.
