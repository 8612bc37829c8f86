# A member of three that fakes its progress aborts one step in 65

**Open.** MINOR

**Found by** an attack on [the fix for an owner that reports no progress](an-owner-of-three-stops-a-stage-unnamed.md).

**How it shows.** One member of three tells of a download that gets on, and never ends. The step aborts at its hard end, and names it. It can do so again after 64 steps, or under a new leader.

**Cause.** The commit waits for a third disk. Until the hard end, nothing tells that lie from a slow line.

**Tried, and taken back** (`4c35cc66`). The third member had only as long as an archive, and the step then committed without its disk. So a timer left a slow but honest member's step on two disks, to save an abort.

**No fix is possible** while three disks are promised. An honest member whose download would end just after the hard end sends the very same reports until then, as do the owners if the liar reads slowly.
So the conductor decides both alike, and must by the hard end. A commit would leave the honest member's step on two disks, with a third alive and not full. The abort is the price of that promise.

**Test.** `TestAMemberWhoseDownloadNeverEndsAbortsNoStep`, marked as expected to fail.
