# After a move there and back, values that name no stage counted in the wrong one

**Fixed.** WRONG

**Found by** a model testing [the check of such trainers](a-trainer-that-names-no-stage-is-believed.md) from outside. It takes a trainer of the local API or in Go that has no state and names no `stage`.

**How it showed.** It read its new stage from `status`, and computed for that. Meanwhile its peer was moved back, and its values were committed in the old stage.

**Cause.** The peer remembered one stage that the trainer knows, and a `status` after step 1 does not change that.

**Tried.** To note a stage that a `status` had shown, too. A restart between the two moves forgot it.

**Fix.** [The peer presumes no stage](../580-a-trainer-says-what-it-has.md). With several, a hand-in that names none is refused.

**Tests.** `TestValuesThatNameNoStageCountOnlyWhereOneIsPossible`, `test_values_count_only_in_the_stage_that_they_name`.

**Cost.** Such a trainer must now name its stage.
