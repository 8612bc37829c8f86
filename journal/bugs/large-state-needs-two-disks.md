# With a large state, the last disk that had it was useless

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** Two volunteers left, and one came back with a whole disk that nobody could load.

**Cause.** They deleted their last vouched state on a vote that only the leader's memory held.

**Fix.** Only what a holder's own disk records makes a step safe, or an older state spare. A state is deleted after those records are synced.

**Test.** `TestAVoteAloneCostsNoDiskItsLastVouchedStateNorTheResultsSince`.

**Cost.** The older state and the results since stay until the next receipt, and so through a rest.

**Attacked** by somebody else: with fresh `--heavy` seeds, and [one key's claims](one-keys-claim-deletes-states.md).
