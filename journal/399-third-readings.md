# Readings of the tests that changed after `e8499618`

A model that had written none of these changes read them, up to `e114cf5e`. It found none that hides a loss or a wrong average. A star marks a change that was not declared.

## Weaker

| What | How | Verdict |
| --- | --- | --- |
| `TestAHeavyNewcomerIsHeldAgainstItsLike` | It became a pipeline's. The old case fails: after three steps of -10 times a gradient, that peer is not even named. | **The old case is back, as a marked test.** |
| `checkPreference`, for an archive that has slipped | It is excused until a checkpoint follows the storm. | **Not approved.** No seed is named that needs this, and eleven tests of stories with states pass without it. It has since been taken out, and the whole package passes. |
| `checkPreference`, for one that has restarted | A save of an earlier life no longer counts. | Narrow. Its seed, 77010, was not run again. |
| The simulator's `isHaltHopeless` | The organiser calls off a halt that a lone newcomer or a disputed lone member holds. | **Approved as a known issue's remedy, and as no fix.** Seed 77000 fails without it. It goes by the stage's crew, and does not check that `status` gives that advice. |
| `TestASlipFromTheFirstStepIsCaught` | It passed, and is now marked. | The guard catches less, to spare honest joiners. The bug is open. |
| `TestFalseResiduals…` | It allows a retry in each of 100 steps, where it allowed 2 in 130. | Approved: the muting hid lies, and a later lie must now be caught. |
| `TestASaveThatWasPutOffIsNotKept…` | The save now begins before the load. One that begins after it is kept. | Approved: the released API says to finish any saving first. |
| `TestSecretsAreFoundInAllTheirForms`* | Twelve harmless lines are gone, as placeholders are now refused. | Approved: it has nine more lines to refuse, and the changelog has the upgrade step. |
| The lab's trainee* | Without a model, it hands in again after any number of `stale` replies. | A move needs one. Needless ones no longer cost it the round. |
| `surelyVotes`* | Two silent steps end a vote. | It follows a relaxed rule, and `checkShortfall` is stricter by as much. |

## As strict

| What | Why |
| --- | --- |
| `TestTheRealJobPutsOutItsBadVolunteers…` | Equal slices change the workload, but only so that the liar can lie. Its assertions stay. It no longer covers slices by speed. |
| `TestEveryCallOfACrowd…` | An enrolment without credentials is a failed try. The limits stay. |
| `TestARewindRefusesARottenCheckpoint…` | It rots one more way to the step. |
| `TestRevokingTheMakerOfLostFirstWeights…` | A kill now makes its case. The goodbye has a test of its own. |
| `TestTheDeadOfEarlierStepsAbortNoLaterOne`* | Its receipts name the silent, as real ones do. |
| `TestAResultIsKeptHoweverLong…` | The marked case needs eight deaths, and seven must pass. |
| `TestAMovedPeerKeepsItsOldStagesFiles…`, `TestAChunkThatIsAllASilentMembers…` | Outdated |
| `checkSettling`; the simulator's saves, first weights and mended results | They look at the halt in time, or do as the real programs do. |
| The search's leader | It hears of a return when the real one does. Two scopes are new. |
| `scripts/checks/differential` | No tolerance changed, and weights must still equal samples. Local steps under another factor must now be left out. |
| Fixtures, mocks, signatures and two planted bugs' texts | They follow the code. |

## Stricter

- **Tests:** `TestALeaverWithOnlyResults…`, `TestALateSaveOfTheFirstComputation…`, those of running statistics, places and upgraded models, the marked tests with narrower symptoms, and those that lost their marks.
- **Judges:** `checkAlone`, `checkEdition`, `checkStragglers`, `workIn` and `noteRespite`.
- **The audit:** `within_deadline`, `opened_at`, `took_work_along` and two new rules. So is `scripts/checks/life/alone.py`.

## Features and timers

The product has no new flag. These came with fixes, and users can see them:

- `publish --include` takes `FILE:LINE`.
- `volunteer` restarts a script that hangs.
- A hand-in has `learning_rate_factor`, a peer's status `trainer_away_s`, and a coordinator's `overlap`. Python's errors have `history`.

A timer should cause no commit, deletion or goodbye. No new one deletes, but two fall short of that:

- **[The restart of a hung script](bugs/a-hung-script-is-never-restarted.md) causes a goodbye.** After 30 minutes and eight steps without a call, the trainer is stopped, and its peer leaves and comes back. It leaves in the usual way, so it waits for its heirs.
- **[Two silent steps end a vote](bugs/the-long-dead-still-vote.md).** So silence lowers the quorum with no abort between, and a step can commit that would have aborted. Its digests and disks are checked as before.

## Not read

Most tests that were only added, the documents and the generated code. The audit, the differential test and Python's tests were read, and not run.
