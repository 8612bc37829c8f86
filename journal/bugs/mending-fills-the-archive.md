# A late archive filled its disk with half a way back, and copied nothing more

**Fixed.** LOSS

**Found by** a tester of the states' fixes, on real processes.

**How it showed.** An archive was started behind a lone replica at step 60, with room for 50 results. It fetched the first 43, and its copy stayed at step 65. When the volunteer was lost at step 90, so were those steps.

**Cause.** A full disk stopped the fetch of the way back, but freed nothing of it.

**Fix.** When a write fails, the results of a way back that has a gap go, unless a backup or a pipeline's rollback needs them. So do those of a whole one, once the copy is over 8 steps behind, or the run over 128 past its start.
It is tried again after an hour, or [once the disk has room](a-moment-without-room-fails-backups.md). The archive then no longer reports that write, so small stages wait for it again.

**Test.** `TestAFullArchiveFreesAWayBackThatIsHalfOrTooLong`. On real processes the archive kept up for 330 steps, also when it was killed with half of the way fetched.

**Cost.** On such a disk, a lone replica's word is not checked, and `backup` fails without `--best-effort`.

**What failed.** To mark the results that had been fetched afterwards. A restart lost the marks, and the disk jammed again. A whole way back jammed it for good, as the first weights held on to all results.

**Limits.** A whole way back that just fills the disk stays for those 8 steps, while `status` warns of the disk. Steps of one member are meanwhile [on one disk](three-disks-can-be-one.md).
