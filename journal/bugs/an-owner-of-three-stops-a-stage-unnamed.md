# An owner that reports no progress stops a stage of three

**Fixed.** SECURITY, STUCK

**Found by** a tester of security.

**How it showed.** One owner of three reported a wrong epoch, or no progress. Most steps aborted at their hard end, with deadlines of 2 s and of 10 s, until it was revoked. The receipt and `status` blamed links and free space.

**Cause.** The commit needs that member's disk. How long the round waited for it rested on its own word: without one, it passed for an owner that still lacks parts, and each move of slices gave it more time.

**Fix.** When two members have had the result on disk for 2 s, and the deadline has passed, the third is dropped if it is heard but has told nothing of the round for 3 s.
One that tells of a download which never ends still has one step aborted, and is named. For the next 64 steps it is dropped at that point whatever it tells.

**Tests.** `TestAnOwnerOfThreeThatReportsNoProgressAbortsNoStep`, `TestAMemberWhoseDownloadNeverEndsAbortsOneStepOnly`, `TestAnAbortForLackOfDisksNamesWhoHasNotKeptTheResult`.
On real processes, no step aborts beside either lie.

**Cost.** Such a step is on two disks, as after a hung disk. A sound third member whose download has once run into a hard end gets no time past the deadline for 64 steps.
A liar can still make each round last past its deadline, and [abort one step in 65](faked-progress-aborts-a-step-of-three.md), or one for each new leader.

**What failed.** The first fix only named that member.
