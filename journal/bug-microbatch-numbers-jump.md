# A new leader's microbatches have numbers beyond the step's

**Open.** WRONG

**Found by** a tester of the clients, on real processes.

**How it shows.** A script numbers its samples by step, microbatch and row, as the guide says. After a change of leader it trains on a later step's samples. One that holds out the last two microbatches holds out all, and the step aborts.

**Cause.** A new leader keeps its numbers apart from the old one's by adding a multiple of `--microbatches`, and `Stage` passes them on to the script.

**What failed.** `Stage` gave the script the remainder (a895a653). Older volunteers did not, so [inputs met other samples' labels](bug-mixed-releases-pair-wrong-labels.md), which is worse, and it was undone.
The step could also have a number twice, since the new leader goes on from the count that the first stage has reported.
What is left to try is a remainder that the run's recipe demands of every trainer.

**Test.** Python: `test_a_new_leaders_microbatches_have_the_numbers_of_any_other_step`, marked as expected to fail.
