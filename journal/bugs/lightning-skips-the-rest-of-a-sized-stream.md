# A resumed Lightning run skips the rest of a stream that has a length

**Fixed.** WRONG

**Found by** a model that tried to break the fixes to the streams' places, on real processes.

**How it shows.** After a resume from its checkpoint it read sample 6, skipped 7 to 9, and began a new epoch. A stream without `__len__` goes on rightly.

**Cause.** eab89975 skipped batches beneath Lightning, which added its checkpoint's count of them too, and so ended the epoch early.

**Fix.** Lightning's counts of batches and epochs are set from the place ([the design](../355-one-reader-of-streams.md)).

**Test.** `test_a_resumed_fit_has_the_batches_and_epochs_of_an_unbroken_one`, and `test_a_resume_between_epochs_spends_none_of_them_on_skipping`.

**Cost.** A validation that a checkpoint interrupted is not finished after the resume.
