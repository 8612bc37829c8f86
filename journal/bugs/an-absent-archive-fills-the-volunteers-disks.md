# An absent archive filled the volunteers' disks

**Fixed.** HANG

**Found by** a model testing the core from outside.

**How it showed.** The computing archive was stopped. 75 steps later three folders of 80 MB were full, and every step aborted.

**Cause.** Results were held back for it on every disk, whatever its room.

**Fix.** Only a disk that is not full, and whose limit allows them beside what its stage needs, holds them back.

**Test.** `TestResultsAreHeldBackOnlyOnDisksWithRoomForThem`.

**Cost.** If no disk has the room, the archive cannot audit those steps, and says so.
