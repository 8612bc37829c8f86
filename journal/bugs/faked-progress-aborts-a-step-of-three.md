# A member of three that fakes its progress aborts one step in 65

**Fixed.** MINOR

**Found by** an attack on [the fix for an owner that reports no progress](an-owner-of-three-stops-a-stage-unnamed.md).

**How it shows.** One member of three tells of a download that gets on, and never ends. The step aborts at its hard end, and names it. It can do so again after 64 steps, or under a new leader.

**Cause.** The commit waits for a third disk. Until the hard end, nothing tells that lie from a slow line.

**Fix (K59).** The third member has until the deadline, or as long as an archive would from when the other two had the result: half a deadline, and 4 s at least. Then it counts as one that cannot keep the result by the deadline, as any slow download does.

**Found with it.** The 64 steps after the abort no longer waited for that disk, but did for that download, until the last call. They now end by their deadline too.

**Tests.** `TestAMemberWhoseDownloadNeverEndsAbortsNoStep`, which times each step.

**Cost.** A download that would have ended between then and the hard end leaves its step on two disks, and the archive's.
