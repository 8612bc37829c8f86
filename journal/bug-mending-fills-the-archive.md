# A late archive filled its disk with half a way back, and copied nothing more

**Fixed.** LOSS

**Found by** a tester of the states' fixes, on real processes.

**How it showed.** An archive was started behind a lone replica at step 60, with room for 50 results. It fetched the first 43, and its copy stayed at step 65. When the volunteer was lost at step 90, so were those steps.

**Cause.** A full disk stopped the fetch of the way back, but freed nothing of it.

**Fix.** The results that were fetched for a way back that still has a gap go when a write fails, unless a backup needs them. It is tried again after an hour. The archive then no longer reports that write, so small stages wait for it again.

**Test.** `TestAFullArchiveFreesTheHalfOfAWayBackThatItHasFetched`.

**Cost.** On such a disk, a lone replica's word is not checked.

**Limits.** The mark of those results is in memory, so an archive that restarts keeps those that it had. A whole way back that just fills the disk stays for as long as it is near.
