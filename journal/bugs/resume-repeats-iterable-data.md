# After a resume, `Trainer` read an iterable dataset from its start again

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

It skipped nothing, as if all samples were dealt. Under a global batch it also began the stream again after every `max_steps` batches, with no resume at all.

**The fix.** It reads an iterable dataset through one iterator of its own. Its epoch and its count of samples are in each checkpoint, and a resume skips to there.

**Tests.** `test_a_trainer_goes_on_in_an_iterable_dataset_after_a_resume`.

**Cost.** A resume reads the skipped samples, as transformers does. `trainer_state.json` has one more entry.
