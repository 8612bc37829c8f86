# After a restart of a run that all had left, `export` never got the ledger's word

**Fixed.** WRONG, HANG

**How it showed.** The run has ended, and its coordinator is restarted. `export` waits 8 s and warns that no coordinator answers, however often it is tried.
So it cannot tell a revoked key's state, a lost step's, or that the run went further.

**Found by** a reviewer of [the roll call](lone-old-disk-carries-on.md), by reading.

**Cause.** An export asks with the archive's key. A peer's calls wait for [the roll call](lone-old-disk-carries-on.md), whose time begins with the first peer's report, and an export sends none.

**Fix.** The two calls that an export makes, for outcomes and bans, are answered when the organiser is, after 10 s at most, and `export` waits for 16.
A first try answered every call of a key that had opened no standing line. A peer could then have been dealt samples by an old disk.

**Test.** `TestAnExportIsAnsweredAfterARestartOfARunThatAllHaveLeft`.

**Cost.** An export waits 16 s instead of 8 for each coordinator whose machine is silent.
