# A sound peer can still be left out of a step

**Open.** PROMISE

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it shows.** A peer whose own link would do is dropped, or the step aborts. It costs time only: the average is right for its receipt.

**What is fixed.** [Cuts](a-cut-costs-more-than-the-fewest.md), [a straggler that used up everybody's time](straggler-past-deadline.md), [a hung disk](hung-sync-aborts-every-step.md),
[an owner that is moving](a-moved-owner-owns-nowhere.md), [an old limit of a site](an-old-limit-of-a-site-makes-a-peer-late.md), [a slow owner's last sender](an-owners-last-sender-is-blamed.md), [a faltering owner](a-faltering-owner-holds-a-round.md), [stale results](stale-results-hold-up-a-members-parts.md), [an owner's own last part](an-owners-last-part-waits-behind-its-results.md), [time that was taken back](a-senders-extra-time-is-taken-back.md), [last parts on a full downlink](last-parts-are-paced-with-the-results.md), [a flow without a rate](a-large-stage-gives-a-flow-no-rate.md), [a starved leader](a-starved-leader-stops-its-clock.md), and these:

| Seen in | Cause | Test |
| --- | --- | --- |
| `dips` 8302007 `--target --large` | A sender worked its rates out from its first part's size, where the rest had six times the bits. | `TestALevelPacesPartsByTheirOwnBitsAndNotByTheFirstOnes` |
| `disks` 3101137 `--target --heavy` | The only owner's uplink was divided between two stages, and a member was blamed for its small share. | `TestNoMemberIsDroppedForTheShareOfAnUplinkThatAnotherStageHas` |
| `guests` 8160074739, and the audit | The same, where the only owner's uplink was simply slow. | `TestTheOnlyOwnersSlowUplinkCostsItsPartnerNoStep`, `TestASoundMemberKeepsItsPlaceThoughTooFewPeersCanKeepTheResult` |
| `archive` 7200003 | A plan moved a peer back before it had said that it had moved. | `TestAPeerCountsAsJustMovedBeforeItSaysThatItHasItsNewState` |
| `archive` 3302718 `--target --heavy` | A newcomer fetched its state until the deadline. It is still left out, but is now told why. | `TestANewcomerThatFetchesItsStateUntilTheDeadlineIsSaidToBeCatchingUp` |
| `disks` 31192 `--target` | The only owner's downlink was divided among three stages, and a sender was blamed for its small share. | `TestNoMemberIsDroppedForTheShareOfADownlinkThatAnotherStageHas` |
| `training` 5100203 | A peer was presumed gone, heard again, and out to catch up. The receipt still called it silent. | `TestAReceiptDoesNotCallAPeerSilentThatWasOnlyPresumedGone` |
| `scripts/checks/stragglers` | A sender's last parts waited behind [an owner's own download](a-slow-owner-is-kept-past-the-deadline.md), on a downlink that had fallen. | `TestNoSenderIsDroppedForPartsThatWaitOnAFallenDownlink` |
| A helper at 0.1 Mbit/s | It passed for cut off or dead before the owners had heard of its weight of 0. | `TestAWeightOfZeroCountsThoughItsPeerIsLostBeforeAnyOwnerHasHeardOfIt`, `TestAPeerWhoseWeightWasZeroIsAwaitedThoughItSeemsCutOff` |

Each seed passed once the fixes were put into the code on which it had failed. `archive` 5415 was the simulator's fault: with a target a hand-in counts from the trainer's call, as it now does there too.
In `archive` 3202990 a newcomer to a stage of one must recompute nine steps over a slow line. It has no state yet, so it is rightly left out, though for longer than the judge expects.

**Cost.** A round waits up to 8 s, not 3, for a peer without weight whose line has fallen, and up to the deadline for one that seems cut off.

**What is left.** A helper at 0.1 Mbit/s was omitted in 3 of 39 throttles, where it had been in 6. Its hand-in was not heard by the deadline.
A peer that is moved to a stage of one recomputes its results, and can miss more than the two steps that the simulator allows (`archive` 91420120 with a target).
Where one of those results is lost, it [asks a dead witness for 17 s](two-pauses-make-a-returner-copy.md) before it loads that one's word. With a shorter deadline the step waits for it in vain, and says that it did not hand in (`disks` 8130003846 and 8130003923).
To ask for less long would let a pause make it copy wrong weights.
In a rough soak with seed 4127, a peer at 6.6 Mbit/s was dropped with under a second to go, after a change of leader. That was not traced.
With a target, an uplink that fell to 0.5 to 1 Mbit/s just after its hand-in was dropped 7 times of 12, though 1 bit would have fitted. That is no regression: the same 12 faults dropped it twice at `4ce75f1`, and 8 of them did so 3 times and then never in two runs of today's code.
The fall shows after 2.2 s, new connections take up to 1 s, and 1 bit takes 2.3 s, so such rounds end after 5.1 to 6 s of 6.
Flushing the stale bytes also when the fall is seen only after the recoding dropped 2 of those 12 too, and was not kept.

Three rough soaks of 32 peers and 30 minutes, on a machine that was 81% busy, aborted no round and broke no promise. Seed 9 omitted nobody, seed 7 a peer in 2 rounds, and seed 60633 in 4.
One was a helper at 0.2 Mbit/s. In the other five a household's upload had just begun on a slow line, of which the peer got less than the deadline needs. Three of those were steps in a row in which it had to catch up. They were not mended.

Three more ran side by side on a machine that was 86% busy, with a load of up to 280. Seed 9 omitted nobody. Seed 7 omitted a peer in 3 of 233 rounds, and seed 31877 in 11 of 224, most of them beside a household's upload.
Each of those two aborted one round, in the same half minute of the worst load. After the fixes for a shared link, a last sender and a faltering owner, seed 7 ran for 24 minutes on a machine as busy, and none of its 215 rounds aborted or omitted anybody. It is not shown that three whole soaks do so.
[Three whole soaks on ddc51bf8](../102-the-long-runs.md#rough-soaks) aborted none of 815 rounds, and omitted a peer in 8.
An uplink that was at 0.2 Mbit/s for the first 3 s of a round cost its peer that round twice in about 34 times, on an overloaded machine. That emulator drained its queue at the old rate, so the dip lasted up to 5 s.
With dips of exactly 3 s, aimed at the upload, 2 of 56 still did so, with a deadline of 6 s. Each time one connection had its last parts in the kernel, and delivered none for 2 s or more after the line was back, while the peer's other connections worked.
That fits TCP's timeout, which is allowed to grow to 5 s behind a queue of 2 s. To dial anew once a flow is seen to stand still would have come too late in both, and was not built.
In `attrition` 8159002506 `--target`, an owner's uplink falls to a fifteenth as a second owner dies. Its estimate jumps fivefold for a second, so its bits are chosen three times, and it sends parts again each time. It is dropped with under a second to go,
as a peer whose own fall was a cause of the repairs gets no time for them. More time for it would shelter every straggler. That seed passes since a change of the senders' steering, which need not have ended the cause. `TestAMemberWhoseUplinkFallsAmidRepairsKeepsItsPlace` keeps it.
In `attrition` 5600124 a step commits without three slow downloads. Those members fetch it for 11 s of the next round's 20, and their uploads need 10. To wait for their downloads or their uploads would be to wait past a deadline. `TestMembersWhoseDownloadsACommitLeftBehindCountInTheNextStep` runs that seed.
In `beginning` 9410374027 `--target` the two members of a stage have four pauses or hiccups of 2 s in one round, and the step commits without the one that has the last. [Counting what has arrived](../340-stragglers-and-repairs.md) has mended that case, and `TestAMemberKeepsItsPlaceThroughFourHiccupsInOneRound` passes.
In `hangs` 9410492005 `--target` a peer that is moved to a stage of one missed a third step as it caught up, as above. That seed passes since [a lone member's link is not taken for measured](../113-a-volunteer-alone.md), which need not have ended the cause. `TestAPeerThatIsMovedBesideALoneReplicaMissesTwoStepsAtMost` keeps it.

**No fix is possible** when owners are lost one after another late in a round. A member's parts of a lost slice are then only on its own machine, and its uplink may need longer than the hard end leaves.
The step must end without them, or break the hard end. Copies cannot prevent that, as their holders can be the next to go.
`TestASoundMemberKeepsItsPlaceHoweverManyOwnersAreLost` is expected to fail.

Seed 5600124 of `attrition` shows this on `d910f5b7`. It has passed since [downlinks are probed less](../174-frames-on-slow-uplinks.md), so its test is no longer marked. That is not shown to mend the cause.

Behind a household's upload, [a sender's rate no longer spirals down](../262-behind-a-household.md). With six rough soaks on four cores, 1 of 24 still omitted that peer, after a late repair. No marked test has this cause.
