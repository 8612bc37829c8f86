# A lone member waits for a slow archive past the deadline

**Fixed.** PROMISE

**Found by** a reviewer of [the deposits](three-disks-can-be-one.md), by reading.

**How it shows.** No step was to wait for the archive, and no round for a straggler past its deadline. A step of one member waits until the round's last call, about 1.4 deadlines, for an archive that gets on but does not have its result.
One that is too slow, or only claims to get on, does that in every step. One that has no copy of the stage, and gets no further for 3 s, is waited for only until the deadline. No step aborts for it, and the hard end holds.

**Why it stayed.** It was the cost of a fix for lost data. To end the wait at the deadline is one line, but then a result that would have reached a second disk in time is confirmed on one, and `TestASmallStagesCommitWaitsUntilTheArchiveHasItsResult` forbids that.
Nothing tells such an archive from one that will never have the result, until the time is up. Only the organiser can start one, and stopping it ends the wait within 3 s.

**Fix (K90).** A round that lacks the archive's copy [aborts at its deadline](../311-members-and-disks.md), and an archive that is behind is waited for before the round begins. Only a result that was made in the deadline's second half has longer: half a deadline, and at least 4 s.

**Test.** `TestARoundWhoseArchiveFailsItAbortsAtTheDeadline`.
