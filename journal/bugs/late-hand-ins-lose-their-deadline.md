# Trainers that were slow to hand in after their microbatches lost their deadline

**Fixed.** HANG

**Found by** a reviewer of [an earlier fix](left-out-hand-in-waits.md).

**How it showed.** In the simulator, steps aborted for want of weight 2 or 3 s after their first hand-in (`archive` 350, 1017, 1211 and 1499). And a stage that had missed one step,
and whose trainers take over half a deadline from the last microbatch to the hand-in, had the next aborted before they came, and so on.

**Cause.** [The clock for a stage in which nobody hands in](left-out-hand-in-waits.md) began half a deadline after the microbatches, and was set back to their end.
A hand-in just after that had half a deadline. If nobody was expected, the step aborted at once.

**Fix.** That clock starts only when a whole deadline has passed without a hand-in, and with a way to the state. Any hand-in before then starts the clock as it always did.

**Tests.** `TestTrainersThatAreSlowToHandInAfterTheirMicrobatchesHaveTheWholeDeadline`, and those seeds.

**What failed.** At first the judge was changed to let a deadline run from the end of the microbatches. That hid the bug, and is undone.

**Cost.** A stage that nobody is expected in holds the pipeline for a deadline, not half of one. Trainers that take more than a whole deadline to hand in need a longer one.

**Attacked** by somebody else, by reading: the clock cannot start while nobody has a way to the state, and the judge is as it was before.
