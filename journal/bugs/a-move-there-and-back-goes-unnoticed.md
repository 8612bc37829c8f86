# After a move there and back, values that name no stage counted in the wrong one

**Open.** WRONG

**Found by** a model testing [the check of such trainers](a-trainer-that-names-no-stage-is-believed.md) from outside. It takes a trainer of the local API or in Go that has no state and names no `stage`.

**How it showed.** It read its new stage from `status`, and computed for that. Meanwhile its peer was moved back, and its values were committed in the old stage.

**Cause.** The peer remembered one stage that the trainer knows, and a `status` after step 1 does not change that.

**Fixed in part.** It also notes a stage that a `status` has shown. The hand-in is held to whichever of the two the peer is not in, and so is `stale` once.

**Left.** If the peer restarts between the two moves, it has forgotten the second stage. `seen.bin` has room for one, so that needs another stored format. To keep the shown one there would fail the commoner trainer that asks only for its step.

**Tests.** `TestAMoveThereAndBackIsAMoveToATrainerThatHasSeenIt` passes. `TestAMoveThereAndBackIsAMoveThoughThePeerRestartsInBetween` is expected to fail.
