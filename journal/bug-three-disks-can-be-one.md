# A step can be committed to one disk

**Open.** LOSS

**How it showed.** A step with fewer than three members was on fewer than three disks until the archive had copied it. A stage of two lost steps with its two disks, beside a sound archive.

**Fix, where the stage has a second peer or the run an archive.** A step with one or two members *deposits* its result with the archives before it commits. An archive confirms that only once it is synced,
together with a state and every result that lead to it. It keeps it in `deposits` until a receipt names its digest. Two members wait for that until the deadline, and one alone until the round's last call,
also for an archive that is behind, is reading its disk after a start, or has yet to fetch the first state that the member has saved. A lone member also waits for the disk of [a dropped seat that attends](../docs/protocol.md#attendants).
[The steps before a stage's first saved state](bug-first-steps-are-on-one-disk.md) are deposited too. Earlier, [silence stopped giving a step up](bug-away-holders-lose-steps.md), and [the last holder began to hand over](bug-last-holder-leaves.md).

**Tests.** `TestAConfirmedStepOutlivesTheDiskOfItsOnlyMember`, `TestASmallStagesCommitWaitsUntilTheArchiveHasItsResult`, `TestNoCommitWaitsForAnArchiveThatCannotTakeItsResult`,
`TestALoneMemberWaitsForAnArchiveThatIsReadingItsDisk`, `TestALoneMemberWaitsForAnArchiveThatHasYetToHearOfItsFirstState`, `TestTheStepThatFollowsAStagesFirstStateAtOnceIsOnTwoDisks`, and a rule of the simulator's judge.

**Cost.** Steps of such stages now [wait](bug-steps-wait-for-the-archive.md) for the archive's download and sync, which can make them miss a target. A slow archive holds two members until the deadline, and one until nearly the hard end, in every step.
One that dies costs a step 3 s. Protocol: a field in the archive's advice, and two in its report.

**No fix is possible** while no second disk takes the result in time. In one run, the stage's other peers and the archive are gone for good, or will always be too slow. In another, they are back a moment after the hard end,
and the member's disk is then lost. Until the hard end every node sees the same in both. The first must commit, or a stage of one could never train, and the second must not.

**What is left, and was not built.** A volunteer of another stage, be it a guest, is not used as that disk. A result is of no use without the stage's state, so it would have to keep a second stage's states too,
and be believed about them as only the organiser's archive is. Placement gives the stage a peer if another has one to spare.

**Test**, expected to fail: `TestNoStepCommitsToFewerThanThreeDisks`.
