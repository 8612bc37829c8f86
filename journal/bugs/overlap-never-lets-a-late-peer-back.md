# A trainer that had been late once stayed late

**Fixed.** HANG

**Found by** a model that compared real trainers and peers with one PyTorch process.

**How it showed.** With overlap, and computing that outlasts the deadline, one that was paused once was left out of the 14 steps that were watched. Without overlap it missed 10.

**Cause.** It looked ahead from a step that was over, so its next batch was thrown away. And a batch that is begun amid a step ends after the next one's deadline.

**Fix.** Nobody looks ahead from a decided step. After two late hand-ins in a row, a trainer waits for the next step to open, for at most the time of a batch.

**Test.** `test_a_peer_that_is_late_twice_begins_its_next_batch_with_the_others`, in `test_odd_steps.py`.

**Cost.** One more `status` call to its own peer in each `step`.
