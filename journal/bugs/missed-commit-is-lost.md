# A member that is away for long never gets its step's result

**Assumed.** PROMISE. [The argument](../551-what-no-rule-can-end.md#a-result-for-a-member-that-is-away) says why it cannot be ended, and the marked test is gone.

**Found by** the review of `394f3b0`.

**How it shows.** A member dies with its upload done, and is counted. It returns much later, and cannot get that step's bytes. That now takes eight later steps with such a death. The review's case, of 110 steps of 400 kB, is fixed, and so is that of 3 steps at 5 GB.

**Cause.** Peers keep a bounded number of results. No whole fix is possible: a trainer without a state needs every later result too, and a member may stay away
for any time, so no bounded disk can keep the promise. A trainer that sends its state is given a later one instead, and loses nothing,
unless its stage mixes both kinds: a peer whose trainer sends no state keeps only that bounded number, so if such peers alone make more steps than that, and no archive
copies them, the saved state leads nowhere. To keep them all on another key's word that there is a state would let that key fill their disks.

**What is fixed.** The bound was 96 steps however small the results, which a fast run makes in 20 s. In a run without states, a keeper now notes who is `unconfirmed` in a receipt.
Until that peer is in a later one, it keeps that result and those since: for up to 1,000 steps, as each is an open file, and within the same 2 GiB or quarter of `--disk-mb` as before.
A keeper that restarts reads that from [the receipts that it has kept](../690-witnesses-give-back.md). One that has joined since, or is in another group of a large stage, does not know of it.
At first a tester's small disks all filled with these results, and every step aborted. A keeper now gives them up once its disk has under 256 MiB free, or fails to keep a result (`TestASmallDiskHasNoSlackLongBeforeItIsFull`). A margin of 1 GiB kept nothing on the review's disks of 700 MB.

**What else was done.** The answer was `unavailable`, which says to ask again, for ever. It is now `gone` (`trainer.CodeGone`, `swarmweave.Gone`), or `stale` to a trainer with a state.
That comes if the ledger no longer has the receipt. It also comes after 20 s in which no chunk has arrived, if the step is older than keepers keep, or all its keepers say that they lack it.

**Tests.** `TestAResultIsKeptForAMemberThatIsAwayForLong`, `TestARestartedKeeperKeepsTheResultThatAMemberIsOwed` and `TestATrainerIsToldWhenAskingAgainIsOfNoUse`.

**Cost.** The local API has one more error code. After a member has died unconfirmed, keepers of a run without states use more of their budget, for 1,000 steps.

**Left to try:** nothing that keeps the promise.

## A second check

A model that wrote neither the code nor the proof has read both, after checkpoints came. The argument above has a gap: the promise is only of the member's last step, which is one result and not all since.
The conclusion stands for another reason. A member that is dead for good cannot be told from one that is away, each would pin a result for ever, and there is no bound on how many die.
**So mended, the proof holds.** It justifies some bound, and not today's: keepers that kept only the owed results would serve such a member for much longer. It is now [an assumption](../../docs/promises.md#what-all-of-them-assume), and its test stays.

## The owed results alone

Keepers now keep the newest eight that are owed, whatever their age, within an eighth of any `--disk-mb`. The marked test has the proof's case, of more deaths than that.
It costs up to eight vectors beyond the 2 GiB, which a disk that is short of room gives up. The member still needs the ledger to have its receipt, and a keeper that has not restarted after dropping that receipt, some 1,000 steps later.

## A stage with both kinds of client

In production, a peer whose trainer sends no state is now no disk of a stage that has one, unless an archive copies the results. So each step is on two disks that keep the way to it, or the stage waits, and `status` names those peers.
`TestMembersThatSendNoStateCannotOutrunTheirStagesState` holds that. The scripted members of `withArchive` now report a standing, as real ones with a state do. A trial is as before.
