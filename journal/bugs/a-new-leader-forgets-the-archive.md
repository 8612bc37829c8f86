# A new leader committed a small stage's step before the archive had found it

**Fixed.** LOSS

**Found by** a developer, by reading.

**How it showed.** The last step before a takeover had aborted, or had three members. The next had one, and was committed to that disk alone, a moment before the archive was heard.

**Cause.** A new conductor expected an archive only if the last receipt had been deposited with one.

**Fix.** It also does if a peer of the stage has been told of one.

**Test.** `TestALoneMemberWaitsAMomentForAnArchiveThatNoReceiptShows`.

**Cost.** Beside an archive that is off, such a step waits until its conductor is 3 s old. Protocol: `Standing.knows_archive`.
No step waits for an archive that no conductor has ever heard, as nothing in the run shows that it exists.
