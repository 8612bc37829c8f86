# Checks that had been weakened

A model's reading of `15125bd6` found these. Their state is from reading the changes since, and one with no change to point to is open.

| | State |
| --- | --- |
| W17 | Right as it is: `microbatches_count_once` and `one_batch` know of no blackout, so a microbatch that counts from two deals, or in only some stages, fails them. |
| W18 | Restored: `spares` has its first deadline, and passes. |
| W19 | Restored: 2 Gbit/s and 6 GB. It was not run at that size again. |
| W20 | Restored: the guard's trials use the default sharing. |
| W21 | Replaced: no weight is cut, and `NEWCOMER_TIMES` is gone. A false weight and a flipped sign have marked tests. |
| W22 | Restored: the case is drawn regardless, and has two marked tests. |
| W23 | Restored: only synced copies count, and K78 is fixed. A late objection is excused only if some machine rounds differently. |
| W24 | Restored: the 3 s are gone, and `checkReplaced` counts the copies left. A forger passes for a copy only if it claims one. |
| W25 | `checkGoodbye` judges each leaver. The other four are right as they are. `isRuined` goes by the simulated disks, and no system could end such a run. `wantsCopies` asks for an acceptance's three disks. 256 steps is the documented interval, and each must come within 45 s. A trainer that is lost for good can compute nothing. |
| W26 | Replaced: only the busiest stage's work is excused. A stage's own is too little, as all wait for that one. |
| W27 | Right as it is: those bits are [the cost of a fix](../201-a-bound-on-an-activations-error.md), without which one short tensor in 1,000 broke its bound. The four limits for large tensors are unchanged. |
| W28 | Right as it is for the promises: the simulator's storms with `--ahead` strike at any moment. **What a late kill costs the real job is still not measured.** |
| W29 | **Open**: the first timing has not been run again. It changes how long joiners take, and no judge. |
| W30 | Replaced: the audit's `only_the_spare_rest` lets a receipt pass over a peer only if its trainer had no work, and three others are named. The lab still reports no score by the format, whose waits [would be infinite](../../docs/lab.md). |
| W31 | Restored: `a_follower_stops_a_faulty_member` no longer asks for the excuse. `is_believed` is still in the rules. |
| W32 | Replaced by a rule: [nobody rests without an archive](../bugs/resting-peers-keep-no-copy.md). The old trial is not back. |
| W33 | Replaced by `TestALoneMembersDisputedResultCommitsOnlyIfAnotherWitnessBearsItOut`. |
| W34 | Replaced by `TestALastStateThatNobodyHasSavedFailsTheExportUntilTwoNewcomersReplayIt`, and `TestAForcedOldDiskGoesOnFromWhatAMajorityHas`. |
| W35 | Replaced: any cut fails, and so do stages with different microbatches, or under half. A trainer's false word on which it had would give another model than the reference's. |
| W36 | Replaced: `--guard` turns it on in any training story, in the suite and in `scripts/checks/sweep`. Other seeds still run without it. |
| W37 | Restored: the audit and the lab fail on any cut. |
| W38 | Restored: any false mean fails the simulator, and is `wrong-result` in the lab. A peer that stays in is rightly no violation there, as a flipped sign is only named. The suite's scenario asks that all four of its own are out. |
| W39 | Restored: `wasFull` goes by the simulated disk, and 11 s, as it first did. |
| W40 | Restored: all retries together get 2 s, and `one_batch` compares the stages by the trainers' records. |
| W41 | A story goes on after it has only lost time. **Avoidable drops are still only counted**: 6 of 379 in 1,000 seeds, and 7 of 110 aborts. The count assumes a conductor that knows every fault. Of six aborts that were read, four needed it to know whose memory is bad, which `TestOneOfTwoMembersCannotAbortEveryStep` marks. |
| W42 | Replaced by a marked test of one seed and its symptom. The seeds of promise 4 have none. |
| W43 | Restored: [every marked test was read](../376-second-readings.md#the-marked-tests). |
| W44 | Partly restored: scripts strike four hiccups, lost owners, and a download that a commit left behind. The last two still drop a sound peer, and are marked. **An uplink that falls amid repairs, and a move beside a lone replica, have only their seeds.** |
| W45 | Restored: the suite runs eight short swarms of the audit, and thirteen planted bugs. |
| W46 | Restored: `scripts/test` names every skipped test at its end. |
| W47 | Restored: the search has a scope with a refinement for noise, and a large one with a fault too. The guard has no ceilings now. |

## Loosened between `15125bd6` and `009f696a`

A model that wrote none of these changes checked each reason.

| | What was loosened | State |
| --- | --- | --- |
| 1 | Three disks became all that can keep a result by the deadline. | [The old check was wrong](../550-two-machines.md#three-disks-and-the-check-that-was-loosened): it counted members, so dropping them met it. Production now has a floor of two, which no fault excuses. A trial has none. |
| 2 | The first promise gained an exception for `--noise`. | [The old sentence was false](../585-a-safe-member-and-the-noise.md) beside that bound. |
| 3 | The third promise gained waits past the deadline, a pause, and skipped steps. | **Put back in part.** A lone peer's skipped steps are no exception any more, but [an open bug](../bugs/lagging-stage-skips-steps.md), whose marked test allows none. The waits for parts, downloads and the archive were in the protocol of `15125bd6`, and the hard end has not moved. The wait for a third disk replaced the drop of a sound member. [The pause](../366-a-respite-for-joiners.md) is between rounds, the judge bounds it, and without it fast joiners never got in. |
| 4 | A marked test that a round ends soon after its deadline now demands that it goes on. | The old test was wrong. It could pass only by an abort, or by dropping a sound member for others' deaths, and the promise of `15125bd6` gives such a member its time back. The promised bound is the hard end, which is asserted. |
| 5 | A flipped sign is no longer suspended. | The old rule [suspended honest data](../562-what-no-guard-can-tell.md#three-checks-that-had-been-loosened), as any must. In a pipeline [the trainer finds it, and stops](../660-a-stage-checks-its-gradient.md). |
| 6 | A slip from the first step is not caught, and leaps tell a loss. | Put back in a pipeline. Elsewhere the old check was wrong for the same reason, and the run must pause. |
| 7 | False sums may cost a retry in every step. | The old bound was met by letting false means commit. The retries are [an open stall](../bugs/a-liar-can-bias-or-stop-a-stage.md). |
| 8 | The real job has more rounds, aborts, random placement and equal slices. | [Placement and slices are put back](../512-the-bad-volunteers-test.md). The old run avoided aborts by a wrong gradient, and the harm is bounded as before. |
| 9 | The simulated organiser calls stuck editions off. | **An open stall.** Without that, [4 more of 360 stories stand still](../bugs/seeds-with-editions-that-still-fail.md). `TestNoEditionMustBeCalledOff` is marked, at the old strictness. |
| 10 | The audit's `is_void` gained an excuse, and `idling` an archive. | **Both are put back.** The old rule had 8 complaints in 1,029 commits of `guests` and `guests-apart`, each of a peer that the plan had moved at that step. Trainers now name their stage, so a `stale` hand-in is again void only if the next rests on something else, and the plan must bear a move out. `sleepless` has the old settings of `idling`, in which [nobody may rest](../bugs/resting-peers-keep-no-copy.md), and passes. |

## Loosened since `3a963ff8`

Models that read the changed tests named these as weaker than before. None is put back yet.

| What | How it is weaker |
| --- | --- |
| The oracle of ways back | The suite draws 150 sequences, and first drew 400. |
| The registrar's test of editions | It lost two cases. |
| A check of `status` in `5f005a7a`, the simulator's `trainersOf`, and the forger's `claimLastStep` | Each asks less since two computers must bear the weights out. |
| `awaitOutcome` | It asks again without a bound of its own. |
| A test of the probe | It sets `WAIT_S` to 0.1. |

Nobody else has read the changes to the tests of the data under drawn faults.

## Changed with one clock and the third open step

A model that wrote none of `cd9fe052..8c19fe68` read these changes, and ran none of them. Nothing that is weaker is put back.

| What | Verdict |
| --- | --- |
| `TestOnlyNewProgressRestartsTheClock`, now `TestARepairIsProgressButNoCountHoldsAStepForOverTenDeadlines` | **Weaker**, as is P44. A step whose cells are only computed again had one deadline, and has ten while any count rises. A new test holds one in which nothing moves to one. |
| `TestAHungTrainerIsFencedInAllSteps...` | As strict: still 10 s, and it also wants no seat until the trainer is back. Its fellow now moves every second, where it moved once. |
| The station's frozen trainer | **Weaker.** One without heartbeats has 7.5 s, and had 5.5. It is frozen only amid a task, and what it is told is no longer checked. It now also wants the timer for a restart. |
| The station's slow trainer | Stricter: its third case allowed a fault, and allows none. |
| The planted hangs | As strict. Two moved with the code, and one is new. |
| The planted lost heartbeat | As strict. It must still be caught, now as an abort and not as a fence. |
| The simulator's excuses for fences and repairs | Stricter. No excuse for a fence is new, and one in a stage that hangs whole is a violation. A repair used to excuse any wait until the hard end, and now has one deadline. |
| `TestARepairNeverRestartsTheClock` | **Weaker**, as is P22. That now holds only while a whole deadline is left. Otherwise the round is called off, and the next is held to a new hard end. No scripted test reaches the limit of three. |
| The simulator's clocks after a call-off | **Weaker.** It starts its own again for every late fence, and holds only the receipt's list to three. So it would miss a fourth repair that outlasts the hard end. A call-off also excuses all of the step's time before it. |
| The lab's | **Weaker.** Rounds that were called off, and a last one that aborts, are timed only by the receipt's own figures. It checks the reason, the count and both bounds of those. |
| The audit's | **Weaker** in the same way, and it checks neither the count nor the least time. |
| The search's digest, without `Flow`, `output` and `beliefs` | As strict today. No time passes there, so no limit or measured rate arises, and only the station sets `Outgoing`, so no cell is trapped. No merged states can differ. But those fields do steer shedding, and nothing would say so if the search gained either. |
| `TestDeepSeeds` | New, and it loosens nothing. |
| `TestDeepStormSeeds` | **Weaker** than `TestAheadSeeds` and its own first draft: it does not ask that some step aborts. Its planted bug needs an abort, so `TestPlantedDeepBugs` would fail without one. |
| The differential checker's guesses | As strict with two open steps. **Weaker with three**: it also accepts a guess from any beginning of a sum that the same trainer lost, whenever it lost that. Each is still computed by the reference. |
| The played peer's `confirmCopy` | No assertion has changed, but **the case is easier**. Beside only a peer that never copies, `revoke` now fails after 20 s, though its change is stored. These tests no longer meet that. |
| `TestAHangOrAFallenLineCostsAStepLittle` | New, but **two bounds were raised before it landed**: from 9 to 30 s for a stage that sleeps for 6, and from 25 to 45 s for a fallen line in each stage. Those two do not show that the cost is little. |
