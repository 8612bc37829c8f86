# Old results fill a small disk, and every step aborts

**Fixed.** STUCK

**Found by** the check of the promises, on real processes.

**How it showed.** There was no fault. Three peers had 700 MB free each, and results of 12 MB. After 61 steps their disks were full of results that three disks and the archive had in a state, and every step aborted.

**Cause.** Old results were bounded by their number, by 2 GiB and by `--disk-mb`, but not by the room on the disk.

**Fix.** While a disk has room for fewer than 16 vectors and [two states](old-results-leave-no-room-for-a-state.md), its peer gives up the oldest results that a safe state contains: two for each that it keeps, and two a second. The last two steps stay.

**Tests.** `TestADiskThatIsShortOfRoomGivesUpOnlyOldResultsThatASafeStateContains`.

**Cost.** On such a disk fewer than 64 results are kept, so a peer that was away may have to fetch the state.
In a run without a state nothing could replace them, so [they stay](results-fill-a-small-disk-without-a-state.md): such a run needs 2 GiB on each disk, or `--disk-mb`.

**What failed.** Nothing.
