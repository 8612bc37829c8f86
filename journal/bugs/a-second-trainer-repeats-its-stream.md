# A second Trainer with the same arguments began its stream anew

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** After a resume, as in a loop that retries, the samples were 0 to 4 and then 0 to 4 again, without a word.

**Cause.** [The fix for resumed streams](resume-repeats-iterable-data.md) set `ignore_data_skip` in the caller's arguments. The next Trainer took that for the user's wish.

**Fix.** The arguments are left as they are. The Trainer is told that it has no batches to skip.

**Tests.** Python: `test_so_does_a_second_one_that_has_the_first_ones_arguments`.

**Cost.** None.

**What failed.** Nothing.
