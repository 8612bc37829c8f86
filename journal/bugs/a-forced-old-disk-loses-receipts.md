# The organiser's word for an old disk loses receipts

**Open.** LOSS

**Found by** a model reading [the project's records](force-holds-at-every-start.md) (K5, W34).

**How it shows.** Steps are confirmed on two of three disks. One stays away, and the other comes back old with `--force` or `--up-to-date`. With the third, which lagged, it goes on without them.

**Not tried yet.** The two have no trace of the lost steps. Only a peer's testimony or the absent disk can show them.

**Test.** `TestAForcedOldDiskLosesNoReceipt` is expected to fail.
