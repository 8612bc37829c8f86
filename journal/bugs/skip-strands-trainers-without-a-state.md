# A lagging stage skipped so far that trainers without a state could not follow

**Fixed.** LOSS

**Found by** a reviewer of [an earlier fix](lagging-stage-is-starved-and-loses-its-weights.md).

**How it showed.** In the conductor's harness, a sound stage of two that was 290 steps behind [skipped them](lagging-stage-is-starved-and-loses-its-weights.md) for a newcomer, though its run had no state.
Such a trainer goes on one step at a time, with a gradient for each. It would have stayed that far behind the newcomers, and results are kept for only 96 steps. It has the only copy of its weights.

**Cause.** The skip is for passing a state on, and assumed that trainers catch up through `catch_up`.

**Fix.** A stage without a state does not skip while it has trainers.

**Test.** `TestALaggingStageWithoutAStateSkipsNothingWhileItHasTrainers`. The peers in `TestALaggingStageGetsNewcomersBeforeItsLastPeerLeaves` now report the state that it is about.

**Cost.** Such a stage's newcomers wait until it has reached their plan.

**Attacked** by somebody else: it still skipped [when its trainers paused](paused-trainers-without-a-state-are-left-behind.md), or when one key claimed a state.
