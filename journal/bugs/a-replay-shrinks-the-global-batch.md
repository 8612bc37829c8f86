# A global batch of 32 committed steps of one sample

**Fixed.** WRONG

**Found by** a model testing the ready trainer from outside.

**How it showed.** One volunteer and no fault: after each replay for a checkpoint, a step had 1 to 8 samples, at the full rate.

**Cause.** A step was due so long after the last result had come. The update, the save and any replay used that time up, and were not taken for a pause.

**Fix.** They count as one, so a peer makes up for them unless another has handed in. On a loaded machine that gave steps of 16 to 32. So a stage's only trainer now goes by its count, and by no clock.

**Test.** `test_the_time_of_an_update_takes_nothing_from_the_global_batch`, and the one after it.

**Cost.** Steps are longer by the work that they lacked. Where one peer of several replays, its share is still missing from that step.
