# A state that had rotted went on counting among the three disks

**Fixed.** LOSS

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** Known from the code: a volunteer found damage in a state only when somebody fetched or loaded it, which may be when it is the last copy.

**Cause.** Only the archive read its files back.

**Fix.** A volunteer reads its states back from the disk itself, for a fiftieth of the time and at most each minute. One that fails is [read again, or set aside](read-error-deletes-states.md),
and no longer counts, so the results that lead to it stay and its peers save again.

**Test.** `TestAStateThatRotsUnreadStopsCountingAsACopy`.

**Cost.** Up to 2% of the disk's time, and a state leaves the page cache when it is read back. Rot between two readings is still unseen when an older state is deleted: it must then strike three disks.
