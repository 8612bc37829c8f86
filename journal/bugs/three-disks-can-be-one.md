# A step can be committed to one disk

**Fixed** in production, by [the rule of two machines](../550-two-machines.md). LOSS

A trial still commits to one disk, as its organiser has chosen. The test is now `TestNoStepOfAProductionRunCommitsToOneDisk`. The rest of this file is from before that rule.

**With an archive this is fixed (K6).** [It counts](../311-members-and-disks.md) while it is silent, slow or full, and the stage waits: see `TestASmallStageBeginsNoRoundUntilItsArchiveIsReady` and `TestARoundWhoseArchiveFailsItAbortsAtTheDeadline`.
What follows is the earlier account. It still holds for a run with no archive.

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** A step with fewer than three members was on fewer than three disks until the archive had copied it. A stage of two lost steps with its two disks, beside a sound archive.

**Fix, where the stage has a second peer or the run an archive.** A step with one or two members *deposits* its result with the archives before it commits. An archive confirms that only once it is synced,
together with a state and every result that lead to it. It keeps it in `deposits` until a receipt names its digest. Two members wait for that until the deadline, and one alone until the round's last call,
also for an archive that is behind, is reading its disk after a start, or has yet to fetch the first state that the member has saved. A lone member also waits for the disk of [a dropped seat that attends](../269-waits-repairs-and-moves.md#attendants).
[The steps before a stage's first saved state](first-steps-are-on-one-disk.md) are deposited too. Earlier, [silence stopped giving a step up](away-holders-lose-steps.md), and [the last holder began to hand over](last-holder-leaves.md).

**Tests.** `TestAConfirmedStepOutlivesTheDiskOfItsOnlyMember`, `TestASmallStagesCommitWaitsUntilTheArchiveHasItsResult`, `TestNoCommitWaitsForAnArchiveThatCannotTakeItsResult`,
`TestALoneMemberWaitsForAnArchiveThatIsReadingItsDisk`, `TestALoneMemberWaitsForAnArchiveThatHasYetToHearOfItsFirstState`, `TestTheStepThatFollowsAStagesFirstStateAtOnceIsOnTwoDisks`, and a rule of the simulator's judge.

**Cost.** Steps of such stages now [wait](steps-wait-for-the-archive.md) for the archive's download and sync, which can make them miss a target. A slow archive holds two members until the deadline, and one until nearly the hard end, in every step.
One that dies costs a step 3 s. Protocol: a field in the archive's advice, and two in its report.

**No fix is possible** while no second disk takes the result in time. In one run, the stage's other peers and the archive are gone for good, or will always be too slow. In another, they are back a moment after the hard end,
and the member's disk is then lost. Until the hard end every node sees the same in both. The first must commit, or a stage of one could never train, and the second must not.

So too in a run of one volunteer with no archive. Its only other disks are the coordinators', and to put results and states on those is to run an archive there, which one command does.

**What was promised.** A result is on three members' disks, or on all if fewer remain, and that holds. The wider promise, that nothing confirmed is lost, is broken once all of a small stage's disks are destroyed.

**What failed: other volunteers' disks.** A guest's copy of a result is of no use without the stage's state. So in 742faccf a volunteer ran the archive's own core under a key of its own, and took deposits and states. It was tried on real processes in two ways, and removed.

| The conductor | A lone member's disk is lost | One key that lies |
| --- | --- | --- |
| believes it as an archive | A newcomer reaches the last step. | A joiner is offered its made-up state first, though the member answers. |
| believes only what the ledger bears out: results and first weights | The newcomer is refused the state, as nothing vouches for it, and stays at step 0. | Its state is not offered. |

The first lets any invite's holder replace a model, which is worse than the bug. The second saves only the steps that can be replayed from the first weights.

**What failed: not to commit.** We let a step abort whose result was on one disk, unless its stage had one seat and no archive had been heard. Of 300 seeds of `ties` and `archive`, in which every fault ends, that alone broke one.
But a stage of one then commits nothing once its archive has been stopped, and the test below passes only while the dead keep their seats. After that the stage commits to one disk as before.
Fourteen of the conductor's tests failed, among them `TestNoArchiveCanMakeAStepAbort`. The run is promised to go on with its coordinators and one peer, and the coordinators keep no results. While both hold, some steps are on one disk.

**What was not built.** The ledger could name the digest of each state that a lone member saves, so that a lender need not be believed. By reading, a lender could then still confirm deposits that it lacks, or hold every step until the last call,
and its volunteer would need disk for 8 states and 96 vectors of a stage that is not its own. That would let one key slow a stage, and leave the test below failing, as its other peers are dead. Placement gives the stage a peer if another has one to spare.

**Test**, expected to fail: `TestNoStepCommitsToFewerThanThreeDisks`.

**Left to try:** only those lenders, whose states the ledger names. They would cover a stage of one that has no archive but other stages' volunteers, and need a new protocol. Nothing is left for a step that no second disk takes in time.

## A second check

A model that wrote neither the code nor the proof has read both, after checkpoints came. It checked that the two runs are the same up to the hard end, and that the first must commit.
**The proof holds** where no second disk can take the result in time. It does not cover a stage of one, with no archive, whose run has volunteers in other stages: their disks could, and are not asked.
The ledger now names the states, so such a lender need no longer be believed. That is still not built, and the assumption says whose disks are asked. It is now [an assumption](../../docs/promises.md#what-all-of-them-assume), and its test stays.
