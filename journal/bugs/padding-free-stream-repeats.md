# Under a padding-free collator, another batch size repeated most of a stream

**Fixed.** WRONG

**Found by** a model testing the connectors from outside.

**How it showed.** With `DataCollatorWithFlattening`, a `Trainer` that restarted with batches of 2 in place of 8 trained 60 of its 80 samples again.

**Cause.** The place counted a batch's rows, and such a batch has one.

**Fix.** It counts the loader's `batch_size`.

**What lost.** To count in the collator. That runs in other processes, so the count would have to travel in a batch of any type.

**What failed.** At first the rows in a checkpoint of `15125bd6` were read as samples, so an upgrade repeated as much. A model testing the fix found that. Such a place is now skipped by rows.

**Tests.** `test_another_batch_size_is_refused_until_the_old_one_is_back`, `test_an_older_releases_place_counts_rows`.

**Since.** A change of size could still be off by one batch. A place now counts batches, and [another size is refused](../570-a-stream-resumes-provably.md).
