# The first trainer picks the values of new adapters

**Open.** SECURITY

**Found by** the author of [that fix](bug-first-optimizer-state-is-believed.md), by reading. A test then showed it on real processes.

**How it showed.** With `init --weights` and a file without adapters, a first trainer chose a matrix of rank 1 and of a draw's size. The next trainer took it.

**Cause.** Seeds may differ, so a draw can be compared only by its size. What must be zero is checked, so LoRA still begins with the answers of the base.

**Test.** Python: `test_the_first_trainer_does_not_choose_the_values_of_new_adapters`, marked as expected to fail.

**Left.** All trainers would have to draw the same values, but the wrapper sees a model only after the script has drawn it. An organiser who minds puts the adapters into the file.
