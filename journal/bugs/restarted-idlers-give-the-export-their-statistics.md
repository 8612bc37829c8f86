# Idle trainers that were restarted gave the export their statistics

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes. It is what [that fix](export-has-untrained-statistics.md) missed.

**How it showed.** Idle trainers were started again and replayed the last step. The export had statistics of 0 batches, though both workers had saved that step.

**Cause.** A trainer counted as idle only once it had handed in no weight. So those that had just loaded saved the same bytes, which were preferred as two keys'.

**Fix.** It is idle from its load until it hands in a weight.

**Test.** Python: `test_trainers_that_have_only_loaded_their_statistics_do_not_vouch_for_each_others`.

**Cost.** In a stage with running statistics, trainers that replay no longer save the same bytes.
