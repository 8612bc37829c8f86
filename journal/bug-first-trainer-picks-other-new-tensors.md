# The first trainer picks the values of a new head

**Open.** SECURITY

**Found by** the author of [the fix for adapters](bug-first-trainer-picks-the-adapters.md), by reading. A test then showed it on real processes.

**How it shows.** With `init --weights` and a file that lacks a trained head, a first trainer chooses one of rank 1 and of a draw's size. The next trainer takes it. So it is with adapters that are orthogonal, or of a rank below 4.

**Cause.** Seeds may differ, so such a tensor is compared only by its size.

**Why that fix does not reach it.** A head is not multiplied by zero, so another draw is another model. One that the script has loaded cannot be told from one that it has drawn, and would be replaced without a word.

**Test.** Python: `test_the_first_trainer_does_not_choose_the_values_of_a_new_head`, marked as expected to fail.
