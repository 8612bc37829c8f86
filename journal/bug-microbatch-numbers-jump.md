# A new leader's microbatches had numbers beyond the step's

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A script numbered its samples by step, microbatch and row, as the guide says. After a change of leader it trained on a later step's samples. One that held out the last two microbatches held out all, and the step aborted.

**Cause.** A new leader keeps its numbers apart from the old one's by adding a multiple of `--microbatches`, and `Stage` passed them on to the script.

**Fix.** A task names the run's `microbatches`, and `Stage` gives the script the remainder.

**Tests.** Python: `test_a_new_leaders_microbatches_have_the_numbers_of_any_other_step`.

**Cost.** A field of the local API. [That step may have a number twice](bug-two-leaders-deal-the-same-samples.md).

**What failed.** A note in the guide, which left every script to mend it.
