# A restarted script read its iterable dataset from the start

**Fixed.** WRONG

**Found by** a model testing the frameworks from outside.

After a polite stop at step 12, steps 13 to 24 had the samples of steps 1 to 12. The weights came from the run, but the place only from a `Trainer`'s checkpoint, and only with `resume_from_checkpoint`. Lightning kept none.

**The fix.** The place is kept in the peer's folder, by the run's committed steps ([the design](../341-a-streams-place.md)).

**Tests.** `test_a_trainers_stream_goes_on_with_no_checkpoint`, `test_so_does_lightnings`.

**Cost.** One small write to disk for each step of the optimizer. A restart reads the samples that it skips.
