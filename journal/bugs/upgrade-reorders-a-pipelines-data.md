# An upgrade reordered a pipeline's later data

**Fixed.** WRONG

**Found by** a model testing the ready trainer from outside.

**How it showed.** A pipeline's data had been changed under `15125bd6`. After an upgrade amid a pass, 9 or 10 of 40 samples came twice. If one script kept the old package, steps committed with inputs and labels of different samples.

**Cause.** [Later data has one order for all epochs](new-data-begins-in-mid-epoch.md), and that rule reached back to data which had begun without it.

**Fix.** It holds only if this edition names its tokenizer, and so does an earlier one with other data or another seed. No older package is admitted to those.

**Test.** `test_data_that_came_under_an_older_release_keeps_its_order`.

**Cost.** A pipeline's trainer asks about each earlier edition as it starts. A new seed in the first edition after an upgrade begins amid an epoch.
