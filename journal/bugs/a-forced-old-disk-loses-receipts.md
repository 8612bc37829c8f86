# The organiser's word for an old disk loses receipts

**Assumed.** LOSS: only after a wrong word of the organiser. [The argument](../541-the-archive-is-a-witness.md#what-is-impossible) says why it cannot be refused.

**Found by** a model reading [the project's records](force-holds-at-every-start.md) (K5, W34).

**How it shows.** Steps are confirmed on two of three disks. One stays away, and the other comes back old with `--force` or `--up-to-date`. With the third, which lagged, it goes on without them.

**In part fixed.** Each of several coordinators now [notes in memory what it tells peers](../420-a-roll-call-for-each-era.md). `--up-to-date` does not pardon that, so the run stops if the old disk's machine led and has not rebooted (`TestThreeOldDisksThatAreVouchedForAreNoticedByTheirMachines`).

**No fix is possible** for the rest. The two disks are just what they would be had those steps never been, and the word exists for that case: the third machine is gone for good. To refuse it here is to refuse it there.
A peer keeps only its newest testimony, so peers can show the loss but not undo it. After `--up-to-date` they do: it listens for 10 s, and any witness stops the run. To wait for over half of them would leave only `--force` where they have left, which pardons even those that are there.

**Test.** `TestAForcedOldDiskGoesOnFromWhatAMajorityHas` shows what the word gives up.
