# Publishing again sent every volunteer to the start of its stream

**Fixed.** WRONG

**Found by** a model testing the frameworks from outside.

Each edition runs in a new folder, so the `output_dir` that had the place was empty.

**The fix.** The place is kept in the peer's folder, by the run's committed steps ([the design](../341-a-streams-place.md)).

**Test.** `test_a_trainers_stream_goes_on_with_no_checkpoint`, which has a new `output_dir` each time.

**Cost.** One small write to disk for each step of the optimizer. A restart reads the samples that it skips.
