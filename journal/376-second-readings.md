# Second readings of the tests that changed after `c5232455`

A model that had written none of these changes read them, up to `5bdb4ddd`. It found none that hides a loss or a wrong average. All six deleted tests were declared.

| What | Was the old check wrong? | Is the new one as strict? |
| --- | --- | --- |
| `checkQuorum`, for refused inputs | No: the rule was relaxed. See below. | It fits the new rule. `TestOnlyARefusedInputCountsAsPresent` now bounds that. |
| The planted quorum's 2,000 seeds | Its 200 had caught it only by refused inputs. | Yes, and the suite did not plant it before. But few seeds lose most of a stage. |
| `checkQuorum`, for pipelines | It was redundant. | Yes: `checkBatch` counts the microbatches itself. |
| `watchHalt`, `checkSettling` | Yes: a halt now settles a lone checkpoint. | It excused every step from the call to the halt. **Now only the halt's.** |
| `checkAlone` | Not shown. | No: at a halt it excused a member that was moved. **That excuse is gone.** |
| `noteRespite` | Yes: the promises now allow the pause. | No: it took any dropped peer for a joiner. **Now, outside faults, some trainer must really lack the state.** |
| `TestAnArchiveThatReturnsObjects…` | Yes: an archive no longer overrules two keys. | It did not ask for the second pause. **Now it does, and for step 2's true export.** |
| The audit's `enough_weight`, `base_of`, `spares`, `objection` | Outdated | Yes, or stricter. `enough_weight` takes a refused voter for missing, so it would raise a false alarm if most were. |
| The audit's `nothing_lost` | Yes: full disks stay members. | Yes: it excuses only disks that the trial filled. |
| The audit's `opened_at`, `go_on_without_it` | Yes: a small stage waits for its archive. | Yes for stages of three. Beside a smaller one, a round that was open when the archive went had no bound. **Now it has the usual ones.** |
| The audit's `took_work_along`, `short_steps_wait` | Yes: lost microbatches abort a step. | No: the first excused an abort that a repeat could have saved, and the second skips aborts for a small batch. **Now the first does not, and `small_batches_are_small` judges those.** |
| `TestManyConnectionsTakeNoMoreThanTheLimit` | Only slow | It waits 10 s, not 2 min. Any error passed; **now only a timeout does.** |
| `TestAFoundersOldDiskLosesNoReceipt` | Yes: two of three begin no run. | Yes, with the two `TestAFounderOnItsFirstDisk…`. |
| `TestAPollEndsThoughAllMembersRunTheirOwnScripts` (undeclared) | Yes: old scripts must not undo a change. | Its scripts now start anew, but get a minute, not a day. |
| The planted straggler, `hasMovedOn`, `disagreedIn` (undeclared) | Outdated | The plant needs a second edit. The two excuses are narrow, but go by what the peer was told. |
| The tests of editions, lagging stages, liars, turnover, invites and DiLoCo | Outdated, or they asserted a bug. | Yes |

## A refused voter counts as present

This is an exception to the rule that a step with under half of its voters aborts, whatever the others were dropped for. On the scripted conductor, seven of eight had these faults:

| Fault | Outcome |
| --- | --- |
| A full disk | All eight are members. |
| No hand-in, an absurd norm, or no state named after a rollback | The step aborts at its deadline. |
| An input that their own peers refused | The eighth commits alone in 250 ms, and the receipt names the others. |
| The same, and then death, or a hand-in that the conductor rejects for a rollback | The eighth commits alone. |
| A weight out of bounds, which only the conductor finds | Likewise, though the judge would not allow it. An honest peer refuses that weight itself. |

A peer also refuses an input that is over `--max-norm`, unreadable or short. So full disks can leave one member alone only if trainers hand in files that they failed to write. They are told `bad_input`, and the average is that of the receipt's members.

The audit's changes were read, and not run. Tests that were only added were not judged.

The exception for refused inputs was then [taken back](bugs/most-trainers-nans-abort-a-step.md), with its changes to the judge and the plant. Its test is now `TestAMinorityCommitsNothingWhateverTheOthersWereDroppedFor`.

A second model has read the last change to `TestMovesWaitUntilAnEditionHasBegun`, and **it is as strict**. Its second stage has one peer where it had none, as an empty stage must now be refilled.
Its assertion is the same, and its control still shows a move without the edition. The old case is `TestAnEmptyStageGetsOnePeerThoughAnEditionIsComing`, which allows exactly one move.

## The marked tests

`testkit.KnownBug` fails on any complaint but the symptom, and Python's marks each have an exception of their own. So a marked test's other assertions hold. A model read them all, and changed these:

| Test | It accepted | Now |
| --- | --- | --- |
| `TestASoundMemberKeepsItsPlaceHoweverManyOwnersAreLost` | Any reason for the drop | Only a late upload. The round must end, and without that member. |
| `TestARoundEndsSoonAfterItsDeadline…` | A round that never ends | It must end by its hard end. |
| `TestABoundOnTheNoiseDropsNoSafeMember` | More drops | Only one |
| The two that use `aloneOfThree` | Dead members, and no disk | Neither |
| `TestASlowJoinerBesideALoneMemberGetsIn` | Any stall | The lone member must go on. |
| `TestAJoinerGetsAMissedResultBeforeItHasASeat` | Any error | Only a timeout |
| `TestSmallDisksGoOnWhileATrainerWithoutAStateIsAway` | Any bytes before the abort | Only the true averages |

## The search's large scopes

The suite leaves them out, and hostile ones with a fault had failed since disks were counted apart: "the committed result is on only 1 disks". The search's leader decided between two ticks, before it had told the core that a member was back, or no longer lagged.
The real conductor asks package `warrant`, which sees that at once. The search's leader now tells the core at once too. No second model has read that change.
