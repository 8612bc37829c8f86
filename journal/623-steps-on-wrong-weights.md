# Steps that were computed on wrong weights

A production step now [needs two computers](1010-two-computers-bear-the-weights-out.md), which gives up the first assumption below. The rest holds for steps that were made in a trial, or by an earlier release.

**Problem.** A production stage may have one machine that computes, beside an archive that only stores. If that one gets an update wrong, twice alike, its later gradients are of wrong weights.
The next two machines computed the right state from those gradients, and the run went on without a word. [Storms showed 56 such steps](bugs/a-lone-replicas-gradients-wait-for-no-sketch.md).

## That such a step commits cannot be prevented

**Assumptions.** A step with two disks may commit, though no second machine has computed its weights by its deadline. A state is opaque, so only a machine that computes it can check its sketch. A fault may recur.

1. The member applies a result wrongly, and truly sketches what it gets.
2. The run's optimizer is one for which that is the right state.

No other machine has run the optimizer, so all see the same in both, and the second must commit. A script or a follower that is too late for the deadline has not run it either.

## What the rule ends

It no longer goes unnoticed, nor does the run go on from there by itself.

- Every replica holds its own sketch against each receipt that it applies, and marks its saves with the first step that differs. The mark is stored with the save, so a restart keeps it.
- No lone checkpoint is settled in production, so the second machine always replays all the steps that had no second.
- If both computations of a checkpoint have the mark, the record has it. The run pauses, and `status` names the step and the `rewind` that takes it out. The settled checkpoint before it is still kept. An export of the marked one warns.

## Options

- **Demand a second sketch in each step.** That gives up the first assumption. A stage that has fallen to one member would stop the whole pipeline until a joiner has its state, which takes minutes at real size, to guard against a fault that must recur alike.
- **Rewind by itself.** Only the organiser gives committed steps up. Weights that are a little off cost less than 400 steps do, and only the loss can tell.
- **Compare only the checkpoints.** If the lone member dies two steps after its last one, nobody ever computes that step's file.
- **Take one machine's mark.** Any key could then pause the run.

In the simulator, one of 160 production seeds paused, and its judge found that step's sketch unlike the true state's.

## Every step of a replay

A peer can compare only the sketches that its trainer shows, and the PyTorch wrappers showed none in a replay but those of their saves. In [the storms](710-the-storms-of-the-new-step.md) (`state` 72009), steps 48 to 90 were wrong, and `status` named step 83.
The wrappers now send a sketch with each `catch_up`, and the manual asks that of other clients. It is the one that the next hand-in needs, so it costs only in a replay.

If the two machines had left by then, no plan came to say that the run was paused, and `status` called it finished. The finding now comes with the leader's glance.

**Tests.** `test_a_replay_finds_the_first_step_that_a_lone_member_made_on_wrong_weights`. `TestALoneMembersWrongStateIsNeitherExportedNorGivenToANewcomer` goes on to the pause, the rewind and a newcomer's weights. `TestItTakesTwoMachinesToFindStepsAstray`.
