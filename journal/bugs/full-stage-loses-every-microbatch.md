# A trainer that was out of memory stayed, and lost every microbatch

**Fixed.** HANG

**Found by** a reviewer of [an earlier fix](activation-bomb.md).

Since [any failure on a neighbour's activation costs only its microbatch](activation-bomb.md), a module that had once taken one was never blamed again. Memory often runs out
just after step 1, when the optimizer makes its state. Such a trainer then lost all that it was dealt for good, and as a stage's only peer it aborted every step.

**The fix.** Running out of memory in three steps in a row is an error. And that a module has taken an activation is remembered for each stage, so it does not excuse the next after a move.

**Test.** `test_a_trainer_that_has_no_memory_left_after_its_first_step_is_told_so`.

**Cost.** A neighbour that finds an input within `--activation-bytes` that exhausts a module's memory can end that trainer in three steps.
