# `recover` waited for no archive that was newer than the backup

**Fixed.** LOSS

**Found** by a model testing `recover` from outside.

**It showed** when an archive joined an idle run after the backup, the volunteers left within a minute, and only the archive saw a rewind. `recover` succeeded without it, and the run forked when it returned.

**Cause.** The ledger had noted the archive, but a volunteer copies the records only after a receipt, news or a minute.

**Fix.** The leader asks every connected peer to copy them as soon as it has noted a new archive.

**Test.** `TestIdleVolunteersCopyThatAnArchiveHasJoined`.

**Cost.** One copy by each peer for each new archive.

**Limit.** If no volunteer has been connected since the archive joined, only the archive knows of itself. That is the case of [a rewind that only a late witness has](a-rewind-that-comes-back-late-is-lost.md). Back up after adding one.
