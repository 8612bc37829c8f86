# A table that the forward pass changed was wiped again and again, with no error

**Fixed.** WRONG

**Found by** a model that compared real trainers and peers with one PyTorch process.

**How it showed.** 40 steps committed with 40 reloads, and the row ended at 0 in place of 39.9.

**Cause.** A step reads a sixteenth of what is frozen, and one that found nothing reset the count of changes.

**Fix.** After a change, all of it is read until one reading is clean.

**Test.** `test_a_table_that_every_forward_pass_changes_is_declined`, in `test_odd_steps.py`.

**Cost.** One whole reading after each reload.
