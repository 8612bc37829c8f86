# A lone coordinator on an old disk decided committed steps again

**Fixed** under default settings. LOSS, WRONG. A production run has one coordinator only by [the organiser's choice](../540-a-runs-terms.md), and then [waits for its archives](../541-the-archive-is-a-witness.md). That page shows why no more can be done for one. The rest of this one is how it came to that, and its marked test is gone.

**Found by** the review of `394f3b0`.

Put back on a disk that was ten steps old, it gave those steps second outcomes and called itself healthy. The peers deleted the first results.

**Cause.** When a peer had seen a step that the ledger lacked, the peer was blamed, whether or not the organiser had given anything up. A peer that restarted forgot what it had seen.

**Fix.** Every receipt, and each term's newest plan and count of revocations, comes to a peer under the run's seal: a *testimony*. The peer keeps the newest in `seen.bin`,
before a trainer is given the receipt, and shows them in each report and each question to the ledger. A coordinator that lacks one writes that into the ledger. From then on none decides,
deals, enrols, revokes or answers, through any restart, and the peers give nothing up. `--force` and `restore` make the epoch leap, and pardon all earlier ones.
Only then is a step lost, and a restarted peer moves its results to `set-aside-results`. Without the run's key, nobody can make a testimony up.

**Tests.** `TestALoneCoordinatorOnAnOldDiskDecidesNothingUntilItHasTheRightOne`, `TestAnOldDiskThatIsForcedGoesOnAndTheLostResultsAreSetAside`,
`TestAnOldDiskThatLacksOnlyAPlanOrARevocationIsNoticed`, `TestAPeerThatMakesUpStepsStopsNoRun`.

**On real processes**, with four peers that trained, in runs that were restored and runs that were not: one coordinator went through 163 old, empty and full disks, and three through 141
and 114 one-way and one-port cuts. No step had two outcomes. Commits resumed within 12 s, but for one cut that came while a second coordinator was still rejoining, and lasted until it ended.
One more run stopped because its old disk had lost nothing and had rightly gone on, so that the disk which was then put back was the old one.

**Cost.**
- Availability: an old disk stops the run until the organiser acts, even if it lacks only a plan. A restarted peer offers its results only once a coordinator has answered.
- Speed: a small synced write for each step on each peer, beside the check of the result. A trainer waits 1 s at most for it. Reports grow by some 100 bytes.
- Format and protocol: `seen.bin`, the ledger's record `credence`, and `Testimony`. Older folders have neither, and are read as before. Epochs leap at `--force`.

**The roll call.** The first peer to call after a start could still be one that had missed the lost steps, and be given a second outcome while the witnesses were dialling. Now a coordinator that starts while none conducts
decides and answers nothing until it has checked the testimonies of all in its newest plan, and for a second more, in which archives and peers that it does not know can call (`rollcall.go`).
It waits 10 s for those that are missing. That time begins with the first peer that it hears, so a coordinator that is cut off does not use it up. Three that were all put back do the same.
`TestOldDisksWaitForAPeerThatIsSlowToComeBack` and `TestWhenARollCallEnds` show it. It costs 1 s at each such start, and 10 s if a peer of the plan is gone. The organiser's questions wait 10 s at most.

**A folder whose files were copied** [now knows that](a-copied-folder-passes-for-the-original.md), and waits without limit for all of its newest plan.
**An image, or the folder that a move has left behind,** [now waits for most of that plan](a-folder-left-behind-carries-on.md) if it is over a minute old, and for all if a peer shows a term that it lacks.
**A disk that is put back while its machine runs on** [is now noticed with no witness](an-old-disk-is-put-under-a-running-machine.md), as the coordinator keeps its own testimonies in memory.

**What is left.** Take a stage of two, A and B, after step 1. An image is made of the coordinator's whole disk, and A goes offline. In one run B then dies for good, and the machine reboots.
In the other, B commits step 2 and is cut off, and the machine reboots on the image, all within a minute. When A returns, it and the coordinator have the same disks in both runs, and hear the same for as long as the cut lasts.
So either both wait or both decide step 2. The run stops when a witness returns. `TestAnOldDiskDecidesNoStepAgainWhileAllWhoSawItAreAway` is expected to fail.

So a fix must stop the first run too:

- **Every lone coordinator waits for all of its plan.** That was tried. Thirteen end-to-end tests then fail, as they restart a coordinator while some peer is gone, and need it to go on or to answer.
  `TestALoneCoordinatorOnAnOldDiskDecidesNothingUntilItHasTheRightOne` and `TestAfterTheCloseALeadersDeathChangesNothing` are two. Among 640 volunteers one is always gone, so `--force` would be needed
  at every start. That pardons an old disk even when its witnesses are there, which is the worse bug.
- **A step counts only once most of the plan have seen it.** Then most of any plan would know of all that followed it. But a run could not go on after half of its volunteers had left at once, which it must, even with no restart at all.
- **Nor does that close the gap**, for a copy either: B may have joined after it was made. Only the organiser's word at every start would, and then no run of one coordinator outlives a restart unaided.

The same two runs can be had at any age with a stage of three, of which two went offline. A shorter limit than a minute, or a larger share than half, moves the line between them, and each restart that falls beyond it needs `--force`.

- **Every reboot counts as a long time off**, which the machine's boot ID would show. That only moves the line too, and was not built: the stage of three still decides its step again, and a stage of two needs `--force` whenever a quick reboot finds one volunteer gone.
- **A counter that no image holds** would tell the two runs apart. Memory is one, and is used. Any that outlasts a reboot is another machine, or a chip that a move leaves behind.

So with one coordinator, no fix is possible that lets a run outlive a reboot unaided. Three coordinators are the cure, as one disk of theirs may be anything.

**Limits.** A machine that is put back with its memory does not start, and so calls no roll: it checks each peer before it hears it. A peer whose disk was full or hung testifies only until it restarts.
[Deals](old-disk-deals-again.md) are testified too. Enrolments are not: a certificate needs no record, but an invite regains the uses that the disk has lost.

**Attacked** by somebody else: the end-to-end tests ran with two receipts and one plan kept, pruned every 0.4 s, and no sound ledger was called old. With three stages, of which one had lost a step, the run stopped, and only that result was set aside. The tests of plans, revocations and liars fail without their checks. An old disk did [deal again](old-disk-deals-again.md), and was [still listed](old-ledger-still-lists.md).

**The storm** is now in the repository: `TestNothingConfirmedIsLostInAStormOfRestartsAndCuts` is its short form. With `scripts/checks/ledger-storm 200 31`, runs of one and of three coordinators, restored or not, each went through 200 restarts,
100 one-way or one-port cuts and two cuts of everybody for a minute. None of 7,233 steps had two outcomes or was lost, none of 40,642 deals was made twice, and none of 1,663 revocations was lost.
With the mark of copies and the seed 47, on an overloaded machine, the same held for 7,502 steps, 42,312 deals and 1,823 revocations. Commits resumed within 5.6 s of a cut's end.

## A second check

A model that wrote neither the code nor the proof has read both, after checkpoints came. It followed the two runs of A and B, and looked for anything that tells them apart: the disks, the clock, the boot ID and the peers' testimonies. Nothing does while B is cut off.
**The proof holds**, given that a run of one coordinator must outlive a reboot and a volunteer's departure unaided. It is now [an assumption](../../docs/promises.md#what-all-of-them-assume), and its test stays.

## A young disk is no proof (K1)

A lone coordinator whose memory does not prove its disk [now waits for over half of each stage's voters](../307-words-that-hold-once.md), however young the disk looks. So it waits in both runs of A and B, as `TestAYoungImageWaitsForMostOfEachStage` shows.
What is left is a witness that is not among those, such as one that joined after the image was made. The test that is expected to fail now has that case.
