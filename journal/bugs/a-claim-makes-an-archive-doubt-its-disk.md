# One key's claim made an archive say that it cannot write

**Fixed.** SECURITY

**Found by** a reviewer of [deposits](three-disks-can-be-one.md), by reading, and then on real processes.

**How it showed.** A seat listed a state of 0 bytes. The archive could make no file for it, and reported its disk as failing. Neither small stages nor peers that part wait for such an archive.

**Cause.** A snapshot's size passed the door unchecked.

**Fix.** A snapshot of a size that no store makes ends at the door.

**Test.** `TestNoClaimMakesAnArchiveDoubtItsDisk`.
