# A member of three that fakes its progress aborts one step in 65

**Open.** MINOR

**Found by** an attack on [the fix for an owner that reports no progress](an-owner-of-three-stops-a-stage-unnamed.md).

**How it shows.** One member of three tells of a download that gets on, and never ends. The step aborts at its hard end, and names it. It can do so again after 64 steps, or under a new leader.

**Cause.** The commit waits for a third disk. Until the hard end, nothing tells that lie from a slow line.

**Tried, and taken back** (`4c35cc66`). The third member had only as long as an archive, and the step then committed without its disk. So a timer left a slow but honest member's step on two disks, to save an abort.

**Test.** `TestAMemberWhoseDownloadNeverEndsAbortsNoStep`, marked as expected to fail.
