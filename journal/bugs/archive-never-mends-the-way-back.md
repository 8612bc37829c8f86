# Results that the archive was not given in time were missing for good

**Fixed.** WRONG

**Found by** the author of [the fix that waits for them](archive-skips-the-way-back.md), by reading.

**How it showed.** A lone replica's results stalled for 3 s, or it left while they were coming. The archive took its state and never asked again, so a newcomer could not check that state.

**Cause.** The archive only ever fetched results that are later than its newest state.

**Fix.** It now fills the gaps between its last agreed state and a lone replica's, for as long as those are within 128 steps. A replica that leaves stays while they are being given.

**Tests.** `TestResultsThatDidNotComeInTimeAreFetchedLater`, `TestALeaverStaysUntilTheArchiveHasWhatItCannotGetElsewhere`.

**Cost.** A lone leaver waits for up to 128 results. A disk that had no room is tried again once a minute. If the replica's disk is lost first, [it is believed](lone-replica-is-believed.md).
