# A tie never ended though the true state was there

**Fixed.** LOSS, HANG

**Found by** the review of `394f3b0`.

**How it showed.** The sound replica gave its state up to recompute, and only the revoked one had the results for that.

**Fix.** Replayed results are kept as any others, and in a stage of up to three until the peer's own disk vouches for a state that contains them. A survivor that cannot
recompute is believed once all other parties are revoked. Snapshots vouch for each other across aborts. A tie that cannot be recomputed is shown as a stall, and can be rolled back.

**Tests.** `TestRevokingTheFaultySideEndsATie`, `TestTheSurvivorOfATieIsBelievedOnceTheOtherSideIsRevokedAndItCannotRecompute`, `TestSnapshotsVouchForEachOtherAcrossAborts`.

**Cost.** Those results' room. They are [synced in the background](replayed-results-are-not-synced.md), and give way if the disk is full.

**Attacked** by somebody else, by reading, and with stories of ties on new seeds. Nothing was found.
