# A safe member of three was dropped when it died

**Fixed.** PROMISE

**Found by** a model testing the core from outside.

**How it showed.** One member of three died 4 s after its upload, and was left out. One of four stayed.

**Cause.** A commit of three members asked for three disks, so the round dropped whoever could not be one.

**Fix.** [Members and disks are counted apart](../311-members-and-disks.md).

**Test.** `TestASafeMemberOfThreeThatDiesStaysAndTheArchiveIsTheThirdDisk`, and the search, which no longer excuses such a drop.

**Cost.** None: it saves a retry.
